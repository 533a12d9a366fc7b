# A restore in place counts as the original disk

A model tester found it. Three replicas that were restored with `cp -a BACKUP/. DATA/` resumed service, and served a key whose revocation they had acknowledged.

**Cause.** A copy was recognized by the database's inode and creation time, which `cp` keeps when it overwrites a file.

**Fix.** The database also names the inode and creation time of an empty stamp file. Each start, and the first write after each minute, replaces that file,
and no restore can create a deleted one again. A change time would be simpler, but `chown -R` on all replicas would then force a recovery.

**Test.** `TestDirectoryThatIsRestoredInPlaceIsNotIntact`, `TestStartInvalidatesTheBackupsOfEveryRelease`. The simulator, four scripts and one test
imitated a disk image by overwriting files, which is now recognized. They keep the stamp's inode with a hard link, so the rollback stays invisible to the replica.

**Cost.** At most two more flushes a minute. An earlier release takes such a directory for a copy, so a downgrade must restart the replicas one at a time.
