# Given up: a v0.2.0 or standard cache keeps a key that the federation revoked

Bug 36. A model tester found it. Behind such a cache the key stays `valid` until its member's CA revokes it.

**Why it stays.** Those caches take keys only from RPKI objects. There, a router certificate leaves with a CRL or manifest that the
member's key has signed, and that CA is down or uncooperative in this case. The federation has two other means:

- A replica can withhold the certificate. The manifest is then incomplete, and a validator keeps the last complete set (RFC 9286 section 6.6),
  the key included.
- The trust anchor can revoke or reissue the member's CA certificate. That removes the keys of all routers of the ASN, and is what
  `federation revoke` does. Doing so for one key would make every other router of the member lose its signed routes.

**Failed attempt.** A build whose replicas omit the revoked certificate from RRDP ran the script against v0.2.0 caches. The running caches kept all
six keys, and the route was still `valid` after four cycles. Restarted, they served four keys and no ROA: the member had lost its other key
and its origins too. The change was discarded.

**Why no edit of the trust anchor's objects works.** A router certificate depends on them only through the member's CA certificate: its key,
validity and resources. Two router certificates of one CA and ASN agree in all of those, so such an edit invalidates both or neither.

A model reviewer named two more, and neither has been built. A v0.2.0 cache relays the TLS trust update, which could carry a signed revocation
to a current router; that helps only during an upgrade in an order that the manual does not use. The trust anchor could revoke the member and
certify its other keys itself, but the member would then have to enrol again for one key.

The revocation does reach a standard cache through the SLURM file, and a router that also has a current cache keeps it. A v0.2.0 cache needs
the upgrade.

The expected-failure test is [its script](../../knownissues/scripts/previous-release-cache-keeps-revoked-key).
