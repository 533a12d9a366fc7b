# Bug 318: after a reboot, a passive FRR peer had no session for `restart_time`

A model tester found it. The session returned after 117 s.

**Cause.** The fix of bug 285 dialled passive peers only if the boot ID was unchanged. FRR waits whether or not forwarding state survived.

**Fix.** The router dials them whenever its data directory holds any boot ID.

**Test.** `TestRebootedRouterDialsOnlyPassivePeersWithTheirOwnEndpoint`.

**Cost.** None. A router with a new data directory still does not dial, so FRR then returns after its restart timer:
after 17 s with 15 s of it left. That breaks no promise. It is a first start, for which the manual says that `passive` peers are not dialled, and at which the router claims
no forwarding state, so RFC 4724 has the peer drop the retained routes whenever the session returns.
