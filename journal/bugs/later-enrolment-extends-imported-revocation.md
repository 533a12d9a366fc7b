# A later enrolment lengthened closed rows of the key report

Bug 431, found by a model tester. A member was revoked and enrolled again under v0.2.0, and once more after the upgrade. The row of the first
revocation and its `missing` period then lasted until the ledger's start.

Cause: the report took their end from the member's latest certification. So did the row of an emergency that a new enrolment had ended.

Fix: the ledger's state also keeps the former certifications. The report uses that of the enrolment whose CA imported the history, and for an emergency
the first one after its request. The member's first certification would be wrong: if that enrolment's CA never imported, its history is missing too.

Tests: `TestLaterEnrolmentExtendsNoRevocationBeforeTheLedger`, `TestEmergencyEndsAtTheFirstNewEnrolment`.

Cost: a list in the summary that is derived from the entries and not stored. Earlier releases ignore it.
