# Bug 244: a revocation admits a standard peer's forged routes

A model tester found it. Three routes with a bad signature under a standard peer's key became selected unsigned routes when that key was revoked.

**Cause.** The downgrade skipped the peer's signature altogether, and not only the key's revocation.

**Fix.** The record of a withdrawn key holds its public key, and the router verifies the peer's hop under it, in the packed format too.

**Tests.** `TestForgedRouteStaysInvalidWhileItsKeyIsRevokedAndWhenItReturns` and `TestPackedRoutesUnderTheRevokedKeyOfThePeerNeedValidEarlierHops`.

**Cost.** One verification per such route, and about 150 bytes per withdrawn key in the optional field `public_keys` of `withdrawn-keys.json`.

**Open** ([script](../knownissues/scripts/unknown-public-key-admits-forged-route)). The router has no public key if it never held the key, if the key left the view while it was down,
or if an earlier release recorded the withdrawal. That hop is then not verified. Such a route is never `valid`, and the peer could have sent it unsigned.
Two options were weighed and not tried. Asking the peer instead admits the same route unsigned and hides revoked earlier hops again (bugs 39 and 44). Saving the public key
of every key in the view would cover only the second case.

**Audit.** A table dump lists the ignored keys, and only those exempt a peer's hop. The audit verifies no signature of an unsigned route and does not bound the
exemption by the peer's first valid route, so it detects neither this bug nor bug 242.
