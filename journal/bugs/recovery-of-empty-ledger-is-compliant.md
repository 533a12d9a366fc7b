# A recovery from an empty ledger left no gap in the key report

Bug 132. A model tester found it. After `repo recover` from a backup made before the first entry, the report was compliant and lacked an
exceeded emergency.

## Cause

A recovery was recognized by a jump of the position after an entry, and an empty ledger has no entry.

## Fix

`repo recover` appends a `history_gap` of the federation to an empty ledger, and the summary lists it as a recovery.

The first attempt treated a first position above 1 as a recovery. `repo init` also starts at a large position, so every new federation had a
gap, and a test of the guide's deployment failed. For the same reason such a recovery by an earlier release cannot be recognized afterwards.

## Tests

`TestRecoveryOfAnEmptyLedgerIsAGap` failed before the fix. The script passes, also with `--revoke-member`.

## Cost

One entry of an existing kind. No format changes.
