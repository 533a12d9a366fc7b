# A standby's restart decommissioned a router that had been enrolled again

Found by a model tester.

**Symptom.** Both CAs' files got a `[[removed_router]]` table, only the active CA was reloaded, and the router was later enrolled again. The standby's next start decommissioned it.

**Cause.** A start or reload submitted every table that its host had not applied, whatever the table's time.

**Fix.** The log records when each enrolment was decided, and an earlier table does not end it. The time is that of the decision, not of the commit, which an outbox or a recovery can delay. A rule without clocks cannot tell this table from a second, intended removal.

**Test.** `TestRemovalTableDoesNotUndoALaterEnrolment` and `TestStandbyStartKeepsARouterThatWasEnrolledAfterItsRemovalTable`.

**Cost.** A router in the log has the new field `enrolled_at`, which earlier releases ignore. Their enrolments have no time, so any table ends them. A table is also ignored if its host's clock is behind by more than the enrolment's age; `config_differs` then lists a router of the file.
