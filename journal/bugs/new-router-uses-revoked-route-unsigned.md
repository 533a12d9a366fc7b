# Bug 43: a new router uses a revoked route unsigned

A model tester found it. A new router behind a standard cache used its cut-off neighbour's revoked routes for four cycles.

**Cause.** A standard cache needs two cycles to prove a key missing, so the router asked for the routes unsigned. That relies on the peer's own validation,
which a stale view cannot give.

**Fix.** With a request under a fresh view, the router names the key as missing, in the list of [bug 42](cut-off-peer-supplies-revoked-route-unsigned.md). A stale
peer learned of the key over two cycles ago, so the fresh view would hold it unless it was revoked. The peer withdraws those routes. A stale router, or one whose view is degraded for
that network, names no such key, so two cut-off routers still use the fallback with each other.

Letting the peer announce its staleness was rejected: after it heals, routes under new keys could overtake the announcement and be rejected.

**Tests.** `TestStaleRouterSendsNoRouteUnsignedUnderAKeyThatAFreshViewLacks` and `TestOnlyAFreshAndCompleteViewNamesAKeyAsMissing`.

**Cost.** If a standard cache lags by more than two cycles and the peer is cut off too, the routes under a key that only the peer has are withdrawn. A neighbour of an
earlier release ignores the list.
