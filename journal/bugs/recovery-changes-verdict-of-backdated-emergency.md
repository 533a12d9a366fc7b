# A recovery turned an exceeded emergency into a compliant one

Bug 273, a variant of bugs 170 and 210. A model found it with a seeded property test; it was not shown on running processes.

**How it showed.** A key's scheduled revocation, or its member's revocation, was in the ledger and unpublished for three hours. An emergency
on that key then ended within 40 minutes. Its row was `exceeded`, and `compliant` once a recovery had restored the same entries.

**Cause.** The first row was wrong: it began at the earlier revocation, because the key was still published. A restored emergency began at its own time.

**Fix.** Both begin at their own time. A later entry can record any suspicion before that time, also one after the earlier revocation.

**Options.** Keeping the earlier start through a recovery would need the lost time of the withdrawal, and would count time in which nobody suspected the key.

**Test.** `TestNoLaterEntryRecoveryOrPeriodDropsARow` and `TestEmergencyOnAKeyWithAnUnpublishedScheduledRevocationStartsAtItsSuspicion` fail
without the fix.

**Cost.** Such rows of a stored ledger become shorter with the upgrade. No stored format changes.
