# Bug 401: a stale router's downgraded routes hid a revocation

A model tester found it. A router held routes as unsigned because its peer signed with its own revoked key. It lost its caches, the origin's key
was revoked, and its reachable neighbour still used 50 of 50 routes after five cycles.

**Cause.** The neighbour's [missing keys](cut-off-peer-supplies-revoked-route-unsigned.md) applied only to path-valid routes.

**Fix.** They also apply to the earlier hops of a downgraded route, also after a re-sign. The protocol is unchanged, so
[bug 259](second-stale-router-hides-revoked-route.md) applies to these routes too.

**Test.** `TestStaleRouterWithdrawsDowngradedRoutesWithAnEarlierHopUnderAMissingKey`, and the tester's script.

**Cost.** As for valid routes, the neighbour loses such a route if the listed key was only retired.
