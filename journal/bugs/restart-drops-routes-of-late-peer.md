# End-of-RIB ignored a dialled peer that returned late

Bug 79, found by a model tester.

**Symptom.** The provider refused connections for 14 s, and the customer dropped 100 of 100 retained routes after 10 s.

**Cause.** A dialled peer held End-of-RIB only for two attempts to connect.

**Fix.** A peer without a session holds End-of-RIB for `restart_time`, the period for which peers retain routes, and a new session
counts as progress. A first fix waited for half of that, and still lost the routes of a peer that returned after 100 s. The wait ends at the
same limit as that for growing tables, so a revoked route is retained no longer than before.

**Test.** `TestRestartDeferralFollowsProgress` and `TestRestartedRouterHoldsEndOfRIBWhileADialledPeerOpensItsSession`. Both
asserted the early End-of-RIB, and now assert its absence. The first also fails with the wait for half of `restart_time`.

**Cost.** With a dead peer, obsolete retained routes stay for 120 s instead of 10 s by default, and sessions wait as long to
renegotiate BGPsec.
