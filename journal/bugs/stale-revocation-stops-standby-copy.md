# A fulfilled revocation kept a standby from storing a rolled certificate

Bug 394, a remainder of 363. A model tester found it: a standby with a pending `federation revoke` of an earlier enrolment withdrew the member after a recovery.

Cause: `storeRolledCertificates` skipped each ASN with a request, which only an active trust anchor removes.

Fix: it skips a member only if the request covers the current enrolment.

Test: `TestStandbyAnchorStoresCertificateDespiteRevocationOfEarlierEnrolment`. Cost: none.
