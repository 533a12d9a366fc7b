# A scheduled revocation kept the cause `unknown` after an outage

Bug 358. A model tester suspected it. A unit test shows it; 18 outages of real processes in the phase `revoke` did not.

Cause: after an outage the publication can overtake the CA's entry. The CA then corrected the cause unless the actor was `recovery`, which
stands both for a revocation read back from the CRL and for the replacement of a key that the router has lost.

Fix: the CA also corrects the cause of a key whose drain it has seen complete. After a restart or an overridden drain it lacks that
evidence, and the cause stays `unknown`.

Test: `TestOnlyADrainedKeyOfARecoveryGetsTheScheduledCauseAfterItsPublication`. Cost: none.
