# Open bug 340: an emergency with the same suspicion hides a revocation's row

A model tester found it as a remainder of bug 286.
Without a quorum, an emergency with the same `--suspected-at` removes an earlier `key revoke` from `key report`.

**Cause.** The CA sends the emergency first, and `isSeparateEmergency` takes equal suspicions for the rollover's own revocation.

**Not tried yet.** Comparing the actor and the reason too, which would leave identical commands.

The expected-failure test is [its script](../knownissues/scripts/same-suspicion-removes-key-revocation-row).
