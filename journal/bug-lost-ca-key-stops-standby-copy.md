# The key of a lost rollover kept a standby from storing later certificates

Bug 398, a remainder of 363. A model tester found it: after a lost and repeated rollover, a later recovery withdrew the member.

Cause: a takeover restores the lost key's certification, which nothing ends. The standby looked only for the ledger's first key.

Fix: it stores the first key that has a published certificate.

Tests: `TestStandbySkipsUnpublishedKeyOfLostRollover`, `TestStandbyAnchorStoresCertificateDespiteKeyOfLostRollover`. Cost: none.

Open: a standby that holds the lost key's certificate stores no later one, because the ledger never ends that key. After a second recovery
it returns the member to that key. `knownissues/scripts/standby-keeps-lost-ca-certificate` shows it, and also needs a fix of 422 to pass.
