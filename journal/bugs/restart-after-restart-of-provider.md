# End-of-RIB ignored a restarted peer

Bug 78, found by a model tester.

**Symptom.** A restart 15 s after that of the provider withdrew about 49,000 of 100,000 routes downstream.

**Cause.** A peer with the Restart State bit held nothing back, even while its table grew.

**Fix.** It holds End-of-RIB, and not the advertising, until its own End-of-RIB or half of `restart_time` without progress.
Clearing the bit earlier was rejected: it helps neither with other releases nor with simultaneous restarts.

**Test.** `TestRestartedRouterHoldsEndOfRIBForPeersThatDoNotDelayItsAdvertising` and `TestRestartDeferralFollowsProgress`.

**Cost.** Two neighbours that restart together exchange routes at once, but End-of-RIB only after that timeout.
