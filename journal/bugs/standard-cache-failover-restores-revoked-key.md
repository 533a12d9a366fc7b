# Bug 29: a failover between standard caches restores a revoked key

Found by a model tester. The route was valid again under a fresh view.

**Cause.** A view that listed a key erased its revocation.

**Fix.** The router tracks what each standard cache withdraws. That is a revocation; a key that is only missing after a failover is not.

**Test.** `TestQuarantineHoldsAcrossStandardFailover`, `TestAppliedRevocationsHoldAndOtherKeysReturn`.

**Cost and limits.** A revoked key that the new cache was never seen to list cannot be told from a new one, so it can return. Routes under a key that is missing after a failover are unusable until it returns.

No fix is possible for that case. The router's inputs are the same as when a new key is missing at a lagging cache, and such a key must return.
The router has then applied no revocation; the README's limit on standard caches covers it.
