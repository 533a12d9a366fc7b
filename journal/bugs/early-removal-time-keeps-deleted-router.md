# A reload silently kept a router whose table it had deleted

Found by a model tester, as a regression of [the times of enrolments](standby-restart-decommissions-enrolled-router.md).

**Symptom.** A reload deleted a `[[router]]` table and added a `[[removed_router]]` whose time preceded the enrolment. It exited with 0, and the router stayed.

**Cause.** The rule that such a table ends no later enrolment also cancelled the deletion, without a report.

**Fix.** The reload is refused, because the time is wrong or the file is outdated. A router that a command has enrolled needs no table, so there the reload succeeds and keeps it.

**Test.** `TestReloadRefusesARemovalWhoseTimeKeepsADeletedRouter`.
