# The dashboard named no router that still accepted a revoked key

A model tester found it. With the key's CA stopped and a router cut off, `key revoke --as-federation` left the Key panel without that router,
which stayed green until its view was stale.

**Cause.** The page knew such routers only from the CA's rollover, or from a stale view. A fresh view's age proves nothing, because a revocation
can arrive without a new read.

**Fix.** The routers are asked. `key show` and the Key panel name those whose view has a key with an unscheduled revocation. A router whose view is
older than one of the last four such revocations is asked about them in each report, and gets `missed revocation` if it has one.
Flagging every view that is older than a revocation was the other option; it would accuse routers that have applied it.

**Test.** `TestBrowserNamesAFreshRouterThatAcceptsARevokedKeyWhileItsCAIsDown`.

**Cost.** Up to four more requests in a router's report, while its view is older than a revocation. `key show --json` has `accepting_routers`.
