# A best external route hid a revoked key

Two model testers found it; the second script was `best-external-route-lacks-path-keys`. The sender of a best external route was cut off, and its fresh iBGP peer used that route for almost six cycles after the key's revocation.

**Cause.** When a view turned stale, only selected routes were sent again with path keys.

**Fix.** Best external routes are too. No cost.

**Remainder.** By reading, a re-sign of such a route does not update its path keys until the route ends, after at most six cycles.

**Test.** `TestBestExternalRouteGetsPathKeysWhenTheViewIsOutdated`.
