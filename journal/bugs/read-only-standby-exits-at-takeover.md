# A standby with a read-only disk exited at its takeover

Found by a model tester.

**Symptom.** The standby took the lease and exited, so no CA was left for an emergency.

**Cause.** Opening the event log was fatal, unlike a failed append. A hosted CA likewise failed to create its data directory.

**Fix.** The CA reads the event log without a write handle, raises `event_log_failed`, keeps the events in memory, and opens the file at a later save. A hosted CA starts without its directory. With both disks mounted read-only, a standby trust anchor and a standby hosting process took over and finished an order.

**Test.** `TestCAWhoseEventLogCannotBeOpenedRevokesAndWritesItLater`.

**Cost.** An `event_log_file` that cannot be created now raises the alarm instead of failing the start.
