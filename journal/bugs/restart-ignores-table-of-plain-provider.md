# End-of-RIB ignored a peer without graceful restart

Bug 77, found by a model tester.

**Symptom.** A customer withdrew about half of 100,000 routes when its provider restarted.

**Cause.** Only peers with the capability counted as sending a table.

**Fix.** Such a peer holds End-of-RIB for half of `restart_time` before its first route, and then until no table has grown for 10
s. It does not hold the advertising, because it may have no route to send. Waiting for its End-of-RIB was rejected: it need not
send one.

**Test.** `TestRestartedRouterHoldsEndOfRIBForPeersThatDoNotDelayItsAdvertising` and `TestRestartDeferralFollowsProgress`.

**Cost.** Obsolete retained routes stay longer downstream. A pause of over 10 s within such a table still counts as its end.
