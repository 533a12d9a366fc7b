# Bug 259: a second cut-off router hid a revoked route

A model tester found it. Two adjacent routers lost their caches, and the first stopped signing. A reachable router behind the second used 50 revoked routes again.

**Cause.** The [list of missing keys](bug-cut-off-peer-supplies-revoked-route-unsigned.md) crosses one session. The second router receives the routes unsigned,
so only the first knows their keys.

**Attempt.** A stale router added its peers' lists to the one that it sends. The script then passed.
But a peer that named a valid key had it forwarded too, so any peer could remove routes from the second router and from all of its other peers.
A stale router cannot check a revocation. The change was dropped.

**Fix.** A stale router that removes a route's signatures lists their keys in an attribute. A further stale router withholds the route from a peer that names one of them.
So a peer's list still affects only its own session, and a false attribute only its own route. The router that forwards such a route also lists its stale keys,
as for [bug 247](bug-cut-off-peer-supplies-revoked-route-to-new-router.md), whose remainder applies here too.

Listing the keys under a fresh view too was rejected: every re-sign would then change the route's attributes for all routers behind a fallback.

**Tests.** `TestUnsignedRouteListsItsCurrentKeysOnlyUnderAStaleView`, `TestStaleRouterWithholdsAnUnsignedRouteThatListsAMissingKey` and `TestPathKeysReplaceOnlyTheirOwnAttribute`.

**Cost.** A feature bit, and 24 bytes per hop of such a route. Those routes are advertised again when the view becomes stale or fresh and at each re-sign in between,
and later routers pass that on. A stale router searches its unsigned routes whenever a peer's list changes.
