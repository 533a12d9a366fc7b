# A repeated revocation dropped its time of suspicion

Bug 144. Two model testers found it. `key revoke SKI`, and then the same with `--suspected-at` three hours earlier, exited with 0 and left
the report compliant.

## Cause

The CA and the ledger both took a revocation with the same cause to be in effect already.

## Fix

A member's or the federation's revocation is also recorded if it moves the start to an earlier second. Such an entry counts against the
member's quota, and adds no second notice.

## Tests

`TestRepeatedRevocationRecordsAnEarlierSuspicion` failed before the fix.

## Cost

A replica of an earlier release stores such an entry, but reports the earlier start only after its upgrade.
