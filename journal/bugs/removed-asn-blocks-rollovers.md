# Returning an ASN stopped all rollovers of a member

Bug 69, found by a model tester.

**How it showed.** After a member returned an additional ASN and decommissioned its router, no drain of any of its routers ended.

**Cause.** The CA kept probing the keys of that ASN, and the leader refuses a whole gate request that probes an ASN outside the
member's certificate.

**Fix.** The CA revokes a draining or exposed key at once if no published certificate of the member holds its ASN. No validator
accepts such a key, so there is nothing to drain. `key revoke` also accepts the ASN that the ledger has for the key.

**Options.** Admitting the probe would let a member probe an ASN that now belongs to another. Revoking active keys too would make
a mistaken removal permanent.

**Test.** `TestKeysOfAReturnedASNAreRevokedAndHoldNoRollover`.

**Cost.** Gate requests can still be refused until the CA's next lease renewal shows the new certificate, at most 10 s.
