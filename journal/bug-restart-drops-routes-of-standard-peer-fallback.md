# Bug 200: a restart drops the routes of a standard peer's fallback (partly fixed)

A model tester found it. A restarted router sent End-of-RIB without the 100 routes of a standard peer that signs with its revoked key.

**Cause.** Asking that peer needs a session restart, which waits for the router's own End-of-RIB: an earlier one would drop what the peer still retains.

**Fix.** Since [bug 39](bug-fallback-admits-revoked-route.md), the router ignores that signature and needs no session restart. End-of-RIB waits for that.

**Test.** `TestRestartedRouterHoldsEndOfRIBUntilItCarriesARevokedStandardSignerUnsigned`.

**Second fix.** For a key that the router has no record of, it must still ask once. That peer does not need its own routes, so it now gets
End-of-RIB as soon as no others are missing, and its session restarts before the remaining peers get theirs. The tester's script then lost 0 of 100 routes.
The tests are `TestRestartedRouterHoldsEndOfRIBUntilAStandardPeersSessionHasRestartedUnsigned` and `TestSessionRestartsForTheFallbackOnlyAfterAllOtherRoutes`.

**Cost.** The other peers' End-of-RIB waits for that session and its table.

**What remains.** Of two such peers, the first lacks the routes of the second until that session has restarted too, which took 22 to 27 ms in
[the script](../knownissues/scripts/restart-drops-routes-between-fallback-peers). No order avoids it: the router has the routes of neither before a session restart,
and the first peer drops what it retains at the End-of-RIB before its restart or, without one, at the restart itself.
By the code, a restarted router does not ask a standard peer for routes under another network's retired key at all; they would have lasted at most 1.5 cycles.
