# A cache served an expired member's ROAs after `federation end-origins`

Bug 324, found by a model tester. It came with the fix of bug 116, and is fixed in part.

**How it showed.** (a) The repository was recovered from a backup older than the member's expiry while the trust anchor was down, and a
restarted cache served the ended ROAs. (b) A cache that kept the ROAs was paused from the trust anchor's return until after the command.
It never saw the copies, and kept the ROAs for three cycles after it resumed.

**Cause.** A cache infers the end from the time of the trust anchor's manifest and from having seen the copies.

**Fix.** The three cycles start when that manifest was issued, so a cache that returns later drops the ROAs at once.

**What remains.** In (b) the ROAs stay for up to three cycles after the command. The objects are the same as when the trust anchor has
started and not yet made the copies; telling them apart needs the cache to read `origins_ended` from the ledger, which was not built.
Case (a) has no fix that keeps bug 116 fixed: the recovered ledger lacks the entry too, so every input of the cache is the same as in a
history without the command.

**Tests.** `TestRetentionEndsThreeCyclesAfterTheIssueOfTheTrustAnchorsManifest` fails without the fix.
[The script](../knownissues/scripts/cache-serves-ended-origins) is the expected failure.

**Cost.** A trust anchor whose clock is behind has that much less time for its copies.
