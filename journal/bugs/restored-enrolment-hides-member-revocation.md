# A restored enrolment hid the member's revocation

Bug 288, found by a model tester. After returning replicas had restored a new enrolment, the ledger and `key report` lacked the revocation
that preceded it.

**Cause.** The restored point ended the old enrolment by certifying the new one. The restored revocation then had no effect.

**Fix.** The point also derives the revocation if the earlier epoch's ledger has one for that enrolment.

**Test.** `TestRestoredEnrolmentFollowsTheRevocationOfThePreviousOne`.

**Cost.** None.
