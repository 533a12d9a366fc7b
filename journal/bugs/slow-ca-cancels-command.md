# A slow CA cancelled a command after 5 s

Bug 185. A model tester found it. It was a regression from the fix of bug 158.

**Cause.** The first poll of `waitForActive` is bounded while unidentified daemons may be standbys. Its cancelled result was returned once
they had turned out to be no CAs.

**Fix.** A poll that met its bound is repeated without one.

**Test.** `TestOnlyCAAmongSeveralDaemonsMayAnswerAfterThePromotionTimeout` fails without the fix.

**Cost.** None.
