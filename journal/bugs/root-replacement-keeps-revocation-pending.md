# A TLS root replacement left a revocation `pending`

Bug 202. A model tester found it. It was a regression from the fix of bug 49.

**Cause.** The new root kept the CRL that the old one had signed, which confirms nothing once that is replaced.

**Fix.** `ReplaceRoot` signs the list again.

**Test.** `TestNewRootRepeatsTheRevocationsOfThePreviousOne` fails without the fix.

**Cost.** None.
