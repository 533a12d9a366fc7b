# Bug 335: a returning CA withdrew a ROA that was added again

A model tester found it in the fix of bug 287; 8d20c4c shows it too.
After `repo recover`, a returning CA withdrew a ROA that the recovery had brought back and its successor's reload had added again.

**Cause.** `config_epoch` advanced only if the selection differed from the published set.

**Fix.** A change of the configured ROAs by a reload belongs to the first epoch that the process sees after it. If it is in
effect in that epoch, it advances `config_epoch`. So a standby's change during the outage counts, and one from before it does not.

**Tests.** `TestCAThatTakesTheLeaseBackKeepsALaterChangeToTheRecoveredROAs`, `TestStandbysChangeBelongsToTheFirstEpochThatFollowsIt`,
`TestCAThatTakesTheLeaseBackKeepsAStandbysChangeDuringTheOutage`.
`TestCAThatTakesTheLeaseBackIgnoresAnUnchangedReloadAndRestart` required this bug: its reload removed a ROA from the file, and it expected
the returning CA to publish that again. Its reload now changes nothing.

**Cost.** A lease response has the repository's epoch.

**Open, given up:** the same change by a restart, in [the script](../../knownissues/scripts/returning-ca-withdraws-readded-roa).

**Failed attempt.** The CA saved a hash of its ROAs, and counted a difference at its start as a change. A start cannot tell when the file was
edited, so [bug 413](late-standby-start-loses-recovered-roa.md) followed. Both leave a route origin-invalid, but 413 needs no edit after
the outage, so the attempt was undone.

**Later.** The [member's log](../member-log.md) has fixed what this entry leaves open.
