# A large reload blocked every later one

A model tester replaced 700,000 ROA payloads with 690,000 others. The reload and every later one exited with 0 and had no effect.

**Cause.** The outbox is one commit, and the difference between two states can be twice the size of either, which exceeded 32 MiB.

**Fix.** Above 24 MiB the commit has the resulting state as a checkpoint, in place of those events. Splitting it would have published a state in between.

**Tests.** `TestOutboxThatExceedsACommitTakesEffectAsACheckpoint`. The tester's script passed on real processes, and is too heavy to keep.
