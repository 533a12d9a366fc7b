# A rollback of all disks restored a revoked key

Bug 11. A model tester found it. All five replicas were overwritten with earlier images while the key's CA was down, and a router restarted
with its caches. The key was `valid` again. It is fixed in part.

**Cause.** Any later attested read in the same epoch could restore a withdrawn key, whatever its serial.

**Fix.** A withdrawal stores the serial, and a lower one restores nothing. The key also stays out after the `repo recover` that the alarm
`repo_rolled_back` asks for.

**Second fix.** The key still returned once the serial had passed the stored one. Now a read that began after the withdrawal, has a lower serial
and lists the key makes the withdrawal final. It need not become the view.

**What remains, given up.** A router that has no record of the revocation accepts the key. No fix is possible there: with the CA down, every
input that it gets is the same as in a history without the revocation.

A router with the record accepts the key if it gets no read until the serial has caught up. Its inputs are then those of a key that a faulty
cache or replica has omitted for a while. An attempt made every attested withdrawal final. `TestDisagreeingCachesDoNotAlternate` and
`TestWithdrawalIsRememberedUntilTheKeyReturnsOrItsCertificateExpires` failed with it: one faulty cache removes valid keys from a router for
90 days, which is worse than a bug that needs five disks. RTR would have to say which withdrawals come from a CRL; that was not tried.

**Tests.** `TestRolledBackRepositoryRestoresNoKeyAfterARestart` and `TestRolledBackRepositoryRestoresNoKeyWhenItsSerialCatchesUp` fail without
their fixes. In the expected failures the router [lacks its record](../../knownissues/scripts/disk-rollback-restores-revoked-key), or
[is down while the serial catches up](../../knownissues/scripts/disk-rollback-serial-catches-up).

**Cost.** The optional fields `serial` and `rolled_back` in `withdrawn-keys.json`.
