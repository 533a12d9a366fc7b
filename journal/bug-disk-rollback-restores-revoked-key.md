# A rollback of all disks restored a revoked key

Bug 11. A model tester found it. All five replicas were overwritten with earlier images while the key's CA was down, and a router restarted
with its caches. The key was `valid` again. It is fixed in part.

**Cause.** Any later attested read in the same epoch could restore a withdrawn key, whatever its serial.

**Fix.** A withdrawal stores the serial, and a lower one restores nothing. The key also stays out after the `repo recover` that the alarm
`repo_rolled_back` asks for.

**What remains.** A router that has no record of the revocation accepts the key. No fix is possible there: with the CA down, every input
that it gets is the same as in a history without the revocation. A router with the record accepts the key once the serial has passed the
stored one, unless the CA has returned first. Making every withdrawal final would end that, but one faulty cache could then remove
valid keys from a router for 90 days, so it was not built.

**Test.** `TestRolledBackRepositoryRestoresNoKeyAfterARestart` fails without the fix.
[The script](../knownissues/scripts/disk-rollback-restores-revoked-key) now removes the router's record, and is the expected failure.
[A second one](../knownissues/scripts/disk-rollback-serial-catches-up) lets the serial catch up.

**Cost.** The optional field `serial` in `withdrawn-keys.json`.
