# A CA with a hung disk blocked every emergency

Bug 13, found by a model tester.

**How it showed.** With `fsync` of the active CA delayed, a key was unrevoked after six cycles, the standby waited, and `health`
exited with 0.

**Cause.** The event loop, the publisher, the lease keeper, the ledger follower and the key ring waited for the disk without a
deadline, three of them under a mutex.

**Fix.** Each of those writes goes through `durable.TimeoutWriter`. After 5 s it is an error, as on a full disk: the CA carries on
and raises the file's alarm. Later writes of that file fail at once until the hung one returns.

**Options.** Giving up the lease helps only a member with a standby, and replaces every standby key. The CA already works without
its disk, because it treats an outdated file as a restored one. A shorter timeout would report busy disks as failed. The trust
anchor's writes to its members directory are [bug 196](stalled-anchor-disk-stops-publication.md).

**Test.** `TestBlockedWriteTimesOutAndExcludesLaterWrites`, `TestBlockedEventLogFailsAndKeepsItsEvents` and
`TestStateFileWithABlockedWriteFailsAndRaisesItsAlarm` fail without the fix. No test blocks the writes of the ledger follower or the key ring.

**Cost.** The first hung write of each file delays its task by 5 s. A request is carried out but answers 507, now also on a disk
that needs over 5 s for one write.
