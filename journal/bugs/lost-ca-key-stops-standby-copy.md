# The key of a lost rollover kept a standby from storing later certificates

Bug 398, a remainder of 363. A model tester found it: after a lost and repeated rollover, a later recovery withdrew the member.

Cause: a takeover restores the lost key's certification, which nothing ends. The standby looked only for the ledger's first key.

Fix: it stores the first key that has a published certificate.

Tests: `TestStandbySkipsUnpublishedKeyOfLostRollover`, `TestStandbyAnchorStoresCertificateDespiteKeyOfLostRollover`. Cost: none.

A standby that held the lost key's certificate still stored no later one, and returned the member to that key after a second recovery.
It now replaces a certificate whose key is unpublished with that of a published key that the ledger has certified after its issue.
Test: `TestStandbyReplacesCertificateOfLostRolloverOnlyWithLaterKey`.
Cost: while a member stages a key, a standby reads the publication point after each change of the ledger.
