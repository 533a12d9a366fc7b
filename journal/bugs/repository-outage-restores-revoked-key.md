# Bug 27: a standard backup cache restores a revoked key

Found by a model tester. In a repository outage a router took StayRTR's older data: the revoked key was valid, and routes under the new key went.

**Cause.** End of Data counted as proof of newer data, and any view that listed a key erased its revocation.

**Fix.** Revoked keys are removed from later views (docs/views.md), and a standard cache that evidently lags is passed over.
Revocations without any return were rejected: a malformed object or a faulty cache would remove a valid key for 90 days. Carrying keys over
to the standard view was rejected because it can sustain a revoked key. The property test found three drafts in which a valid key never returned.

**Test.** `TestStaleAttestedViewOutranksOlderStandardData`, `TestAppliedRevocationsHoldAndOtherKeysReturn`.

**Cost and limits.** Every router writes `withdrawn-keys.json` at each change of keys (not measured); the file has new optional fields. A key that a standard cache wrongly withdraws stays out until an attested read lists it or the file is deleted.
