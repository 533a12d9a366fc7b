# A router that moved to another member never got a key

Bug 75, found by a model tester.

**How it showed.** It refused the new CA's lease as superseded by one of its former member.

**Cause.** The key store had the lease without its ASN.

**Fix.** It stores the ASN, and orders only leases of one member.

**Options.** Ignoring a stored lease without an ASN would admit a superseded CA after an upgrade. Such a lease still binds, until
the member's CA next calls.

**Test.** `TestLeasesOfDifferentMembersHaveNoOrder`.

**Cost.** The optional field `lease_asn` in `signing-keys.json`.
