# A backup from before the upgrade counts as the original disk

A model tester found it. Three replicas were restored in place from backups of v0.4.0, with deletion of later files, and served a revoked key.

**Cause.** Such a backup names only the database's inode, which the restore keeps.

The fix, test and cost are those of [second-upgrade-counts-disks-as-copies](second-upgrade-counts-disks-as-copies.md).
