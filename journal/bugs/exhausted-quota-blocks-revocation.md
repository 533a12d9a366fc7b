# An exhausted ledger quota blocked a revocation

Bug 139. A model tester found it.

With the ledger quota's reserve used, `key revoke` of the active key is not published.

Cause: the CA put the next standby into the same publication, which the repository applies or refuses as a whole. It never tried without
the new key.

Fix: after status 429 the publisher publishes without the certificates that the point lacks, acknowledges the rest, and keeps
trying the whole. The repository cannot drop the key itself, because the manifest lists it. A refused manifest no longer advances the CA's
number, or each read-back would replace the published one. An entry that only adds the ASN of a published key no longer counts as a new key.

Test: `TestRefusedCertificateDelaysNoRevocationOrManifest`. Cost: one refused request before each such publication. No format changes.
