# A CA reload that timed out was applied in part

Bug 152, found by a model tester.

**How it showed.** With a hung disk, a reload exited with 1. Its routers changed later and its ROAs did not.

**Cause.** The input stayed queued after the timeout.

**Fix.** Either the event loop or the timeout decides the outcome, whichever comes first. A hung disk also no longer holds the
loop that long.

**Test.** `TestEnqueueThatTimesOutIsNeverApplied` fails without the fix. The move to the member's log deleted the first test, and wrote the outbox
without a timeout: the reload then hung, and took effect when the disk returned. The write of the outbox now decides in the same way.

**Cost.** None.
