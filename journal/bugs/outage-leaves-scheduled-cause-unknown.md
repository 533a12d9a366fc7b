# A scheduled revocation kept the cause `unknown` after an outage

Bug 358. A model tester suspected it. A unit test shows it; 18 outages of real processes in the phase `revoke` did not.

Cause: after an outage the publication can overtake the CA's entry. The CA then corrected the cause unless the actor was `recovery`, which
stands both for a revocation read back from the CRL and for the replacement of a key that the router has lost.

Fix: the CA also corrects the cause of a key that it revoked itself while it had the certificate. Its state and record keep that fact.
A first fix used the completed drain as evidence, which a restart or an overridden drain lacked.

Tests: `TestOnlyADrainedKeyOfARecoveryGetsTheScheduledCauseAfterItsPublication`, `TestScheduledCauseOfARecoverySurvivesARestart`.

Cost: the optional field `has_revocation_decision`.
