# A delayed drain of the outbox deleted a later reload

Found by a model developer: a new test of four quick reloads failed 2 of 30 runs on two busy cores.

**Symptom.** A reload exited with 0, was recorded as applied, and never took effect.

**Cause.** The first file of an empty outbox always had the number 1, and two tasks of a CA drain the outbox. One removed the committed file, the next reload reused its name,
and the other task then removed that name too.

**Fix.** The first file of an empty outbox has a random number. The names keep their format.

**Test.** `TestDelayedDrainRemovesNoLaterFile`.
