# Bug 316: the dial of a passive peer reset another peer at the same address

A model tester found it. The fix of bug 285 caused it. A restarted router dialled a collector and reached BIRD, which dropped its retained routes.

**Cause.** The port of a passive peer had been unused, so two peers could have one host and port.

**Fix.** The router does not dial a passive peer whose address another peer has too, unless their local addresses differ.
It also stops dialling one after an OPEN with another ASN or router ID.

**Test.** `TestRebootedRouterDialsOnlyPassivePeersWithTheirOwnEndpoint` and `TestPassivePeerIsNotDialledAgainAfterAnotherSpeakersOpen`.

**Cost.** A passive FRR that shares its address has bug 285 until the other peer gets port 0: [the script](../../knownissues/scripts/undialled-passive-frr-loses-routes).
Addresses are compared as text, so two spellings of one host are a case of the open [bug 332](passive-dial-resets-peer-at-second-address.md).
Comparing them by value would only exchange that bug for this longer loss.

**Attempt.** A build dialled the passive peers of one endpoint in turn, until one had a session. That script passed, and so did the tester's with BIRD and FRR.
But with the collector first and a BGP role at BIRD, which the collector's OPEN contradicts, BIRD lacked the route for all 40 s observed. It loses nothing today, so the change was dropped.
