# End-of-RIB ignored a dialled peer that returned late

Bug 79, found by a model tester.

**Symptom.** The provider refused connections for 14 s, and the customer dropped 100 of 100 retained routes after 10 s.

**Cause.** A dialled peer held End-of-RIB only for two attempts to connect.

**Fix.** It holds End-of-RIB for half of `restart_time`, as a passive peer does. The other half remains for the transfer of its
table.

**Test.** `TestRestartDeferralFollowsProgress` and `TestRestartedRouterHoldsEndOfRIBWhileADialledPeerOpensItsSession`. Both
asserted the early End-of-RIB, and now assert its absence.

**Cost.** With a dead peer, obsolete retained routes stay for 60 s instead of 10 s by default. A peer that returns later is still
not awaited.
