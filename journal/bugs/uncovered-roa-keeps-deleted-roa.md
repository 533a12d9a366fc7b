# A withheld ROA kept a deleted one published

Bug 191. A model tester found it. A former origin stayed valid although the reload had succeeded. It was a regression from the fix of bug
107.

**Cause.** Every published payload that overlapped a withheld one stayed, as its possible predecessor.

**Fix.** Only payloads of the same origin stay.

**Test.** `TestWithheldROAKeepsNoDeletedROAOfAnotherOrigin` fails without the fix.

**Cost.** None. A deleted payload inside a withheld one of the same origin still stays until that is covered or deleted.
