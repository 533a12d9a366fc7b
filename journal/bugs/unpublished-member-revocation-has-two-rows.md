# One revocation of an unpublished member had two rows in `key report`

Bug 442. A model tester found it; 8d20c4c shows it too. A member was certified and revoked while the trust anchor was stopped.

Cause: the request gives an entry that orders it and one that names the enrolment. Without a recorded enrolment, both count as revocations.

Fix: the report merges adjacent revocations with the same times that ended no key. The ledger is unchanged.

Test: `TestRevocationOfUnrecordedEnrolmentHasOneRow`. Cost: none.
