# Bug 30: a v0.2.0 cache restores a key that the federation revoked

Found by a model tester. The key returned with each publication that this cache delivered first.

**Cause.** A higher position always won, but v0.2.0 does not read the ledger.

**Fix.** Only a cache that reads the ledger can restore a key that such a cache withdrew.

**Test.** `TestAppliedRevocationsHoldAndOtherKeysReturn`.

**Cost and limits.** With only TLS caches, a key that left while the router was down counts as unknown, so a v0.2.0 cache can still supply it. Counting it as revoked failed `TestRestartedRouterSendsWholeTableBeforeEndOfRIB`.
