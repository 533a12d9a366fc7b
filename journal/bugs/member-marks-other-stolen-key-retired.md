# A member could list another member's key as retired

Bug 21. A model tester found it. A member published and withdrew a certificate with another member's ASN and public key, and recorded a
scheduled revocation. When the owner revoked the key as stolen, routers kept its routes for 1.5 cycles.

## Cause

The repository took a router certificate's ASN without comparing it with the publisher's resources.

## Fix

`selectEntryASN` records an ASN only if the member holds it, or if the ledger already has it for that member's key. Otherwise the entry has
ASN 0, which names no key in any view. A later publication adds the ASN once the member holds it. For keys that an earlier release recorded,
`retireKey` also skips a key that another member published first under the same ASN.

Refusing the publication would hold up the revocations of a member that has just returned an ASN. Omitting the key from the ledger would let
a valid key stay unrecorded after the member gains the ASN.

## Tests

`TestLedgerOmitsACertificatesASNThatItsIssuerLacks` and `TestMemberCannotRetireAnotherMembersKey` failed before the fix. The script passes:
the route goes after 1 s instead of 27 s.

## Cost

If a key moves to another member together with its ASN, its scheduled revocation there is treated like an emergency. No format changes.
