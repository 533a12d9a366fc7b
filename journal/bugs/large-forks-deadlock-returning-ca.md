# A returning CA could not push its fork behind another

After a recovery, a model tester let a cache push 28 MB of lost commits. The CA returned with as many, was refused, and never became ready.

**Cause.** At most 48 MiB wait for their replay. Only a CA replays, and it pushed its own first.

**Fix.** On that refusal it replays what waits through a second, temporary copy of the log, and pushes again. Its own view never lacks its decisions.

**Tests.** `TestAuthorityReplaysAnotherForkToMakeRoomForItsOwn`. The tester's script passed on real processes, and is too heavy to keep.
