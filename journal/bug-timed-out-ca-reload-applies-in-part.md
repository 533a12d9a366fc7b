# A CA reload that timed out was applied in part

Bug 152, found by a model tester.

**How it showed.** With a hung disk, a reload exited with 1. Its routers changed later and its ROAs did not.

**Cause.** The input stayed queued after the timeout.

**Fix.** Either the event loop or the timeout decides the outcome, whichever comes first. A hung disk also no longer holds the
loop that long.

**Test.** `TestReloadThatTimesOutIsNeverApplied` fails without the fix.

**Cost.** None.
