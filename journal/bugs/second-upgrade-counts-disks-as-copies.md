# A second upgrade counts original disks as copies

A model tester found it in the fix of [in-place-restore-counts-as-original-disk](in-place-restore-counts-as-original-disk.md). After an upgrade, a rolling return to v0.4.0,
a stop of all replicas and another upgrade, there was no service until `repo recover`.

**Cause.** A database that names no stamp counted as a copy if the directory had one, in order to recognize a restored backup of v0.4.0. That release leaves the stamps behind.

**Fix.** Such a database is original if it names its own inode. The first start copies it to a new inode, so no backup of an earlier release matches afterwards.
A Raft position in the stamp was rejected: a restore can delete the stamp, and a revocation without a leader changes no position.

**Test.** `TestStartInvalidatesTheBackupsOfEveryRelease`.

**Cost.** The first start after an upgrade copies `replica.db`. If the disk is too full for that, the replica logs a warning and starts,
and a restore in place of a backup of the earlier release is not recognized.
