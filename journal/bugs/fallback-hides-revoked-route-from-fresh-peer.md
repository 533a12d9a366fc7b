# The fallback hid a revoked route from a fresh peer

A model tester cut off a router that had rejected a foreign peer's routes under a revoked key. Its fallback took that table unsigned, and a fresh router behind it used 20 revoked routes for five cycles. A start without a view did the same.

**Cause.** An unsigned route from another vendor has no path keys, so nothing related it to the signed one that it replaced.

**Fix.** The router remembers the prefix, AS_PATH and revoked keys of each such route. While only its own offer keeps that peer from signing, a route with the same prefix and path gets those keys as path keys.
The router then rejects it or, without a view, names the keys to its peers. The list outlasts sessions, and is in `revoked-routes.v1` within 3 s, or a minute for a whole table, and at a clean stop (`TestRouterSavesItsRevokedRoutesWhenItStops`). A crash before that loses it, as a model tester showed in 1 of 8 runs. It omits an eBGP peer's own key, on which an unsigned route does not depend.

**Cost.** A re-sign changes no unsigned route. So one that reaches the peer during the fallback leaves its route rejected until the view returns.

**Still open:** [a key that is revoked later](../../knownissues/scripts/revocation-during-fallback-misses-route).

| Option for that | Why not |
|---|---|
| Give every route the keys of its last signed form | The router cannot see later re-signs. Each emergency upstream would then cost fresh routers all those routes, also behind a peer that has behaved correctly. |
| Keep the session signed, and use routes under unknown keys as unsigned ones | It would be exact, but P1 forbids accepting a forged path. |
| Refuse the fallback | It loses every route under a new key. |

**Tests.** `TestFallbackReadmitsNoRouteThatWasRejectedForARevokedKey`, `TestRouterThatRestartsWithoutAViewNamesTheKeysOfRoutesThatItHadRejected`, the script of this name, and `start-without-view-hides-revoked-route`.
