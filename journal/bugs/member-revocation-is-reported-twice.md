# One revocation of a member had two rows

Bug 209. A model tester found it: of twelve members that were each revoked once, up to five had two emergency rows in `key report`.

Cause: the trust anchor converts a request's time with a clock offset that it measures again at each read. A larger offset makes the request
later than its own entry, so the trust anchor adds the entry that orders a repeated request. The report counted each entry.

Fix: `key report` and `pathseal_ledger_federation_revocations_total` omit a revocation whose enrolment was revoked already, also in stored ledgers.
The second entry can still be written. An ID on the first one would prevent it, but would make that entry effective a second time after a recovery.

Test: `TestRepeatedMemberRevocationHasNoRow`. Cost: none.
