# Bug 244: a revocation admits a standard peer's forged routes

A model tester found it. Three routes with a bad signature under a standard peer's key became selected unsigned routes when that key was revoked.

**Cause.** The downgrade skipped the peer's signature altogether, and not only the key's revocation.

**Fix.** The record of a withdrawn key holds its public key, and the router verifies the peer's hop under it, in the packed format too.

**Tests.** `TestForgedRouteStaysInvalidWhileItsKeyIsRevokedAndWhenItReturns` and `TestPackedRoutesUnderTheRevokedKeyOfThePeerNeedValidEarlierHops`.

**Cost.** One verification per such route, and about 150 bytes per withdrawn key in the optional field `public_keys` of `withdrawn-keys.json`.

**Without a record.** The router has no public key if it never held the key, if the key left the view while it was down, or if an earlier release recorded the
withdrawal. It now recovers the two candidate keys of a signature, and takes the one whose hash is the SKI. The first genuine route so yields the key for all others.
Saving the public key of every key in the view would have covered only the second case. The tests are `TestForgedRouteStaysInvalidWithoutARecordOfItsRevokedPublicKey`
and its packed variant. Until a genuine route arrives, each forged one costs three scalar multiplications. An unrecorded key whose SKI is not its hash, which no
certificate allows, gets no downgrade.

**Audit.** A table dump lists the ignored keys, and only those exempt a peer's hop. The audit verifies no signature of an unsigned route and does not bound the
exemption by the peer's first valid route, so it detects neither this bug nor bug 242.
