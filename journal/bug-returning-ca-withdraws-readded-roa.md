# Bug 335: a returning CA withdrew a ROA that was added again

A model tester found it in the fix of bug 287; 8d20c4c shows it too.
After `repo recover`, a returning CA withdrew a ROA that the recovery had brought back and its successor's reload had added again.

**Cause.** `config_epoch` advanced only if the selection differed from the published set.

**Fix.** A change of the configured ROAs, by a reload or a restart, belongs to the first epoch that the process sees after it. If it is in
effect in that epoch, it advances `config_epoch`. So a standby's change during the outage counts, and one from before it does not.

**Tests.** `TestCAThatTakesTheLeaseBackKeepsALaterChangeToTheRecoveredROAs`, `TestStandbysChangeBelongsToTheFirstEpochThatFollowsIt`.
`TestCAThatTakesTheLeaseBackIgnoresAnUnchangedReloadAndRestart` required this bug: its reload removed a ROA from the file, and it expected
the returning CA to publish that again. Its reload now changes nothing.

**Cost.** A lease response has the repository's epoch, and `config-changes.json` a hash of the ROAs.
