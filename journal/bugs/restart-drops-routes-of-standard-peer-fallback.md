# Bug 200: a restart drops the routes of a standard peer's fallback (partly fixed)

A model tester found it. A restarted router sent End-of-RIB without the 100 routes of a standard peer that signs with its revoked key.

**Cause.** Asking that peer needs a session restart, which waits for the router's own End-of-RIB: an earlier one would drop what the peer still retains.

**Fix.** Since [bug 39](fallback-admits-revoked-route.md), the router ignores that signature and needs no session restart. End-of-RIB waits for that.

**Test.** `TestRestartedRouterHoldsEndOfRIBUntilItCarriesARevokedStandardSignerUnsigned`.

**Second fix.** For a key that the router has no record of, it must still ask once. That peer does not need its own routes, so it now gets
End-of-RIB as soon as no others are missing, and its session restarts before the remaining peers get theirs. The tester's script then lost 0 of 100 routes.
The tests are `TestRestartedRouterHoldsEndOfRIBUntilAStandardPeersSessionHasRestartedUnsigned` and `TestSessionRestartsForTheFallbackOnlyAfterAllOtherRoutes`.

**Cost.** The other peers' End-of-RIB waits for that session and its table.

**What remains.** Of two such peers, the first lacks the routes of the second until that session has restarted too, which took 22 to 27 ms in
[the script](../../knownissues/scripts/restart-drops-routes-between-fallback-peers). No order avoids it: the router has the routes of neither before a session restart,
and the first peer drops what it retains at the End-of-RIB before its restart or, without one, at the restart itself.

**Retired keys.** A restarted router does not ask a standard peer for routes under another network's retired key, which would have lasted up to 1.5 cycles.
[Another script](../../knownissues/scripts/restart-drops-routes-under-retired-key) loses 20 of 20 that way. A build in which `isWorthRequest` accepted invalid routes too got all 20 back,
but also advertised an altered path under that key: the router has verified none of these routes, and the request removes every signature of the session.
One bad path would then downgrade a whole session at a restart, which is worse than the loss. The change was dropped.
Verifying the routes under the retired public key, without a request, was not built.
