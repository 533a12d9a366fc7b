# A takeover published a member's last withdrawn ROA again

Bug 150, found by a model tester.

**How it showed.** The member withdrew its last ROA, and a standby whose file still had it published it, without an alarm.

**Cause.** A nil slice stood both for an empty published set and for keeping nothing.

**Fix.** The published set is kept whenever the point had a manifest at the first read-back.

**Test.** `TestTakeoverKeepsAnEmptyROASet` and `TestRunningSuccessorPublishesNoROAOnAPointWithOnlyAManifest` fail without the fix.

**Cost.** If a new member's CA is lost between its first manifest and its first ROAs, the successor needs a reload, and raises
`config_differs`.
