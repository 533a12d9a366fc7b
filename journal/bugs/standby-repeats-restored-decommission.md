# After a recovery, a takeover decommissioned a router that was enrolled again

Bug 6, found by a model tester.

**How it showed.** `repo recover` lost a router's decommissioning, and the active CA restored it. The router was enrolled again. At a
later takeover the standby restored the same entry once more.

**Cause.** A CA finds lost entries by position, so a restored entry counts as lost again, and this one had no ID.

**Fix.** The entry has an ID since [bug 148](late-decommission-overrides-reload.md), so the ledger ignores its repetition. An
entry without one is recognized by its subject, kind and event time, as part of the fix of [bug 5](recovery-forgets-lifted-quarantine.md).

**Test.** `TestDelayedRemovalDoesNotOverrideALaterReload` repeats an entry after the new enrolment.
`TestCopiesOfAnyAgeRestoreEachDecisionOnceAndInOrder` restores entries without an ID.

**Cost.** None.
