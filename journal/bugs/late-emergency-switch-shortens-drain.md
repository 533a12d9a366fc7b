# Bug 60: a late switch cut an emergency's drain to 0.1 cycle

A model tester found it. After a repository outage of 0.6 cycle, an emergency lost 100 of 100 routes for 3 s. A longer outage lost none.

**Cause.** The drain gave up its time to keep the revocation near 0.6 cycle, also when that limit was out of reach.

**Fix.** The limit holds if the switch starts within 0.2 cycle: a publication within 0.1 and the staging. The drain then has 0.4 cycle or more.
A later switch gets the whole 0.5. Always giving 0.5 was rejected: every publication takes some time, so 0.6 would never hold.

**Test.** `TestEmergencyKeepsItsTotalLimitOnlyAfterATimelyPublication`, which replaces the test that asserted the short drain. The audit counts
the deadlines from a slow publication's acknowledgement, if that itself met the deadline and delayed the switch beyond 0.2 cycle, and allows no
more than the drain's 0.5 cycle from the switch.

**Cost.** If the switch starts between 0.2 and 1 cycle and the drain does not finish, the stolen key stays valid for up to 0.4 cycle (4 minutes) longer.
The revocation then comes within 15 minutes and the end within 35.
