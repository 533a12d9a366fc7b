# The upgrade extended an emergency of release 0.1

Bug 296. A model tester found it: an emergency that had finished under release 0.1 lasted until the CA's upgrade in `key report`.

Cause: that release stored only the duration. The import derived the end from it, but the router's machine sent its own entry first, without
a time.

Fix: both use one derivation, in `DescribeEmergency`.

Test: `TestEmergencyWithOnlyADurationEndsAfterIt`. Cost: none.

A stored finish without a time, of an emergency from before the ledger, is read as an upper bound: `unknown` above an hour, and `exceeded`
only if the key was valid that long. Test: `TestImportedEmergencyWithoutAFinishTimeIsExceededOnlyByItsKey`. The ledger lacks the exact end,
and a correction by the CA would let a member shorten a recorded emergency, which the ledger promises to prevent.
