# Bug 200: a restart drops the routes of a standard peer's fallback (partly fixed)

A model tester found it. A restarted router sent End-of-RIB without the 100 routes of a standard peer that signs with its revoked key.

**Cause.** Asking that peer needs a session restart, which waits for the router's own End-of-RIB: an earlier one would drop what the peer still retains.

**Fix.** Since [bug 39](bug-fallback-admits-revoked-route.md), the router ignores that signature and needs no session restart. End-of-RIB waits for that.

**Test.** `TestRestartedRouterHoldsEndOfRIBUntilItCarriesARevokedStandardSignerUnsigned`.

**What remains.** For a key that the router has no record of, it must still ask once, so those routes return only after End-of-RIB:
[the script](../knownissues/scripts/restart-drops-routes-of-standard-peer-fallback). By the code, a restarted router does not ask a standard peer for routes under another
network's retired key at all; they would have lasted at most 1.5 cycles.
