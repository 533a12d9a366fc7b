# `health --json` lacked the ledger's alarms

Bug 172. A model tester found it. For a member's operator they decided the exit code but were only in the text.

**Cause.** The JSON held only the daemons' answers.

**Fix.** Alarms of the federation that no daemon reports are in a last element named `federation`. An object in place of the array would
have broken every reader.

**Test.** `TestLedgerAlarmsThatNoDaemonReportsGetAnElementOfTheirOwn` and `TestHealthJSONHoldsTheLedgerAlarmThatFailsTheCommand`
fail without the fix. The bug's script failed before and passes.

**Cost.** The array can have one element that is no daemon.
