# `replace-tls-root --finish` cut off a member's standby CA

Found by a model tester.

**Symptom.** The command listed no holder, and every replica then refused the standby.

**Cause.** The standby's credentials were issued in its own directory, whose records only an active CA entered in the log.

**Fix.** A standby enters them too, and both do so within a second of a change of the directory. The replicas' lists of connected clients were rejected: a hosted CA's credentials exist only in memory, and an old connection would hold the retirement for good.

**Test.** `TestTLSRootIsNotRetiredBeforeAStandbyOrAMemberWithoutALogHasMoved`.

**Cost.** A standby of an earlier release still enters nothing, so members should upgrade theirs before a replacement.
