# A v0.2.0 CA dropped `--suspected-at` silently

Bug 133. A model tester found it. A later report called a three-hour emergency compliant.

**Cause.** That release ignores the field, and the command did not check.

**Fix.** The request still goes through, since no revocation may wait for an upgrade, and only a CA can write to the ledger. The command
then exits with 1 and prints the `key revoke --suspected-at` that records the time after the upgrade. With that command, the script's report
was `exceeded`.

**Test.** `TestEmergencyFailsIfItsCADropsTheTimeOfSuspicion` fails without the fix. The bug's script failed
before and passes.

**Cost.** One further request to the CA when the flag is given.
