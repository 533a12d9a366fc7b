# A large trust update starved a cache on a slow link

Bug 206. A model tester found it. No read completed, so its routers missed a revocation.

**Cause.** The trust update and the notices were read without reporting progress, so each read was hedged to every replica and timed out.

**Fix.** Both report their progress.

**Test.** `TestTrustUpdateThatKeepsArrivingOutlastsTheTimeout` fails without the fix.

**Cost.** None.
