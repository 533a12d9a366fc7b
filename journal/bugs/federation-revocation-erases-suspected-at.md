# The federation's revocation made an exceeded emergency compliant

Bug 129. A model tester found it. After `key revoke --suspected-at` with a time three hours earlier, `key revoke --as-federation` changed
the row from `exceeded` to `compliant`.

## Cause

A stronger cause replaced the key's whole decision. The record also had one time for both revocations, so the same happened when a CA
published its revocation late or finished its rollover late.

## Fix

The key keeps the earliest suspicion and the start of an earlier emergency, and that emergency's actor and reason if it has withdrawn the
key. `CauseChangedAt` holds the time of the later revocation, which ends a rollover's row only if it precedes the rollover's end.

## Tests

`TestFederationRevocationKeepsTheMembersJustification` and the seeded `TestNoLaterEntryOrPeriodHidesAnExceededRow` failed before the fix.
The property test found one more case: an emergency that a member's revocation ends was measured until that entry, even if the key left the
views hours later. The script passes.

## Cost

One more time for each key in memory and in the summary. Stored formats do not change.
