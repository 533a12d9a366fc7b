# A member could read the reason of another member's revocation

Bug 25. A model tester found it. A CA that had named another member's SKI in an entry of its own read the actor and reason of the
federation's later revocation.

## Cause

`applyFederationRevocation` copied the whole decision to every member's record of the SKI.

## Fix

Only the record of the key's owner gets the actor, reason and suspicion. The others get the position and time. That covers the key lookup
and the summary, and stored ledgers too.

## Tests

`TestOnlyTheOwnerOfAKeyGetsTheFederationsJustification` failed before the fix. The script passes.

## Cost

None.
