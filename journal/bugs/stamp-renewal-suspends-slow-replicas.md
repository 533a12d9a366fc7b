# The renewal of the stamp suspends replicas with slow disks

A model tester found it in the fix of [in-place-restore-counts-as-original-disk](in-place-restore-counts-as-original-disk.md).
At 0.85 s per flush, each replica raised `repo_write_failed` about once a minute.

**Cause.** The write that renewed the stamp also created it, which doubled its flushes.

**Fix.** The next stamp is created in the background, ahead of the write that names it.

**Test.** `TestWriteAfterTheStampLifetimeTakesTheSpareStamp`.

**Cost.** A second empty file in the data directory.
