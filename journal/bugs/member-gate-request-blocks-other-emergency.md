# One address kept other members' emergencies from finishing

Bug 20. A model tester found it. An external router's address with an IPv6 zone of 3.2 MB entered the evidence of every other member, whose
record then exceeded its limit for good.

## Cause

The leader limited the name of an external router, but not its address.

## Fix

The leader drops the zone of routers' and sessions' addresses, and checks the name as it does in a router list. Refusing a zone was the
other option; dropping it is what a CA does before it sends an address. For a CA that has already stored such a text, see
[bug 274](stored-oversized-holdout-blocks-emergency.md).

## Tests

`TestEvidenceOmitsZoneOfOtherMembersAddress` failed before the fix. The script `member-gate-request-blocks-other-emergency` passes.

## Cost

None.
