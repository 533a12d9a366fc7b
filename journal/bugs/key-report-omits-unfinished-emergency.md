# The period of a key report hid emergencies

Bug 130. A model tester found it. A `--from` after the key's revocation omitted an unfinished emergency. A `--to` inside an emergency cut it
to under an hour. Both reports were compliant.

## Cause

The summary selected keys and emergencies separately, and the report skipped an unfinished emergency whose key was missing. Durations ended
at `--to`.

## Fix

The summary selects an emergency and its key together, an unfinished emergency overlaps every later period, and a row has its whole
duration. The property test showed a further case, an emergency that was recorded as finished before `--from` while its key was still valid.
A key that leaves the views after its router's rollover has ended, and beyond the hour, now has its own row.

## Tests

`TestUnfinishedEmergencyIsInEveryLaterPeriod`, `TestEndOfPeriodShortensNoEmergency` and `TestNoLaterEntryOrPeriodHidesAnExceededRow` failed
before the fix. Both scripts pass. The case "unconfirmed earlier emergency" of `TestOnlyCompleteDataWithinTheLimitsIsCompliant` expected the
wrong verdict, `compliant`, and now expects `unknown`.

## Cost

A report on a past period becomes `exceeded` if a key of that period later passes its 30 days.
