# Restored keys of a revoked member were unrevoked or retired

Bug 211. A model tester found it: a returning replica restored a revoked member's keys without a revocation, and one as retired.

Cause: the end of an enrolment revokes only the keys that the ledger has at that moment, and it was restored first.

Fix: a restored entry about a key names the enrolment under which it was first recorded. If that has ended, the replica adds a `key_revoked` with
the cause `member` for an unrevoked key, and the key is not served as retired. Comparing times instead could revoke the keys of a later enrolment.

Test: `TestRestoredKeysOfAnEndedEnrolmentAreRevokedAndNotRetired`. Cost: none; every release advances the serial alike for these entries.
