# Bug 240: a rolling restart emptied the table of a third router

A model tester found it. The fix of [bug 183](restart-bit-makes-neighbour-end-table-early.md) caused it.

**Symptom.** A provider with a dead peer, a transit router and a BIRD customer restarted 15 s apart. BIRD sent End-of-RIB with 0 of 100
routes, which returned 23 s later.

**Cause.** The provider had cleared its Restart State bit but withheld End-of-RIB. The transit router waited for that, advertised nothing
and kept its own bit set, so BIRD did not wait for it.

**Fix.** A Pathseal peer delays the advertising only until no table has grown for 1 s. It delays End-of-RIB as before. A capability for
"End-of-RIB is withheld" would be exact, but changes the protocol.

**Test.** `TestRestartedRouterAdvertisesWhileAPathsealPeerWithholdsEndOfRIB` and `TestRestartDeferralFollowsProgress`. The tester's script
lost no route, also with BIRD's restart 4 s after that of the transit router.

**Cost.** If a Pathseal peer pauses for 1 s within its table, the router can advertise routes that it then replaces by better ones.
