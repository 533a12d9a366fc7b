# After a recovery, a returning trust anchor ended a member's staged CA key

Bug 408, in part a regression of 360. A model tester found it: the member's rollover stayed in `stage`, and its old key certified.

Cause: the standby had published serials that the returning host had revoked, so that host's read-back omitted them. Without the successor's
certificate, its first publication preceded its first read of the rollovers, and withdrew the key. Without the current key's,
`listLostRollovers` took that key for the successor's replacement.

Fix: each read-back reads the rollovers too, and the ledger's first key of a member never counts as that of a lost rollover.

Test: `TestLaterCertificateOfPreviousKeyDoesNotEndStagedKey` for the second case, and
`TestRecoveredCertificateWithRevokedSerialDoesNotEndStagedKey` for the first.
Cost: one request for each read-back.

In the second case the returning host still published only the successor, so the staging period ended at once. `restorePreviousKey` now takes
the previous key's certificate from the directory while the rollover is in progress and the ledger has not ended that key.
The first of the tests checks that too.
