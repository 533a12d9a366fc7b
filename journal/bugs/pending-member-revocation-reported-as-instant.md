# A member's revocation always lasted zero seconds in the key report

Bug 142. Two model testers found it. With the trust anchor down after `federation revoke`, the keys stayed valid, but the row ended at its
start and was compliant.

## Cause

The row ended at the time of the request.

## Fix

The ledger marks each key with the entry that ended its enrolment. The row ends when the last of those keys has left the views, and is
`unknown` or `exceeded` until then.

## Tests

`TestMemberRevocationLastsUntilItsKeysLeaveTheViews` failed before the fix. Both testers' scripts pass.

## Cost

Eight bytes for each key in memory. No stored format changes.
