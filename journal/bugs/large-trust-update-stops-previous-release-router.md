# A large trust update stopped a v0.2.0 router's view

Bug 34. A model tester found it. Above 1 MiB the router refused every response and kept a revoked route.

**Cause.** The cache sent the update whatever the negotiated protocol allowed.

**Fix.** A session with `pathseal-rtr/2` gets no trust update above that size. Such a router could not have applied it.

**Test.** `TestLargeTrustUpdateReachesOnlyClientsThatAcceptIt` fails without the fix.

**Cost.** None. That router learns of no further TLS revocation until its upgrade, as before.
