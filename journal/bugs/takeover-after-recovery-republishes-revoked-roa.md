# After a recovery, an outdated standby CA publishes a deleted ROA again

Bug 456 is open. A model tester found it. It is a regression from the fix of [432](takeover-after-recovery-drops-unchanged-roas.md).
A ROA was deleted after the backup, at the active CA only. The standby, which had been active since, took over after the recovery and
published it again, without an alarm.

Cause: a takeover keeps a recovered ROA that its CRL lists if it has a configured payload. The CRL does not say whether a ROA was deleted or replaced.

Attempt, not kept: omit each revoked ROA with one payload. A 257th payload regroups and revokes 256 such ROAs, and in a unit test the takeover then
withdrew all 256. Telling the cases apart after a restart needs the last published set on disk, which is a new format.

The fix of 432 stays: that bug withdrew unchanged routes with both CAs correctly configured, whereas this one needs a standby whose configuration still has the ROA.

Test: `knownissues/scripts/takeover-after-recovery-republishes-revoked-roa`.
