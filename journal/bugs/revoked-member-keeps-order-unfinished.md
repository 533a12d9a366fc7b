# A revoked member kept an order unfinished

Found by a model tester.

**Symptom.** The dashboard kept the order, and `rollover status --all` asked to start a revoked CA.

**Cause.** A member's row counted an unfinished emergency although its enrolment had ended.

**Fix.** The row and the list of earlier orders share one test for an open emergency.

**Test.** `TestRevokedMemberIsDoneAlthoughItsEmergencyIsUnfinished`.

**Cost.** None.
