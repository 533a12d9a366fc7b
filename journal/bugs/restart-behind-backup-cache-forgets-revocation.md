# A restart behind a standard backup cache forgot a revocation

Bug 199. A model tester found it. A key that was revoked while the router was down counted as unavailable, and its routes were used unsigned
for four cycles. It was a regression from the fix of bug 28.

**Cause.** The epoch 0 of a first standard view was taken for a recovery of the repository.

**Fix.** Only an attested view can show a new epoch.

**Test.** `TestKeyThatLeftDuringARestartBehindAStandardCacheCountsAsRevoked` fails without the fix.

**Cost.** None.
