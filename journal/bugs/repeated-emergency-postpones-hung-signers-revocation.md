# Repeated emergencies postponed the revocation of a hung signer's key

A model tester repeated an emergency every 4 s while the signer hung. The key was valid after 400 s, against a limit of 360 s. v0.4.0 has the bug too.

**Cause.** Each request pre-empted the last, and waited anew for a failed call to the router.

**Fix.** The wait and the drain's limit count from the first of those emergencies. A restart of the CA forgets that time, once.

**Test.** `TestRepeatedEmergenciesDoNotPostponeTheRevocationOfAnUnreachableSigner`.
