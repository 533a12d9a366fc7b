# A restored trust anchor kept the withdrawn locator

Bug 362, found by a model tester. After `ca restore` of a backup from before a key replacement, with the members directory intact,
`pathseal.tal` named the withdrawn key, and each enrolment response copied it.

**Cause.** The locator was written only together with a new succession.

**Fix.** Each exchange of trust material checks it, at the cost of one file read.

**Test.** `TestRestoredLocatorIsUpdatedAlthoughTheSuccessionsAreStored` fails without the fix.
