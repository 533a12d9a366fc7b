# A cache served an expired member's ROAs after `federation end-origins`

Bug 324, found by a model tester. It came with the fix of bug 116, and is fixed in part.

**How it showed.** (a) The repository was recovered from a backup older than the member's expiry while the trust anchor was down, and a
restarted cache served the ended ROAs. (b) A cache that kept the ROAs was paused from the trust anchor's return until after the command.
It never saw the copies, and kept the ROAs for three cycles after it resumed.

**Cause.** A cache infers the end from the time of the trust anchor's manifest and from having seen the copies.

**Fix.** A first fix started the three cycles at that manifest's issue, which left (b) for a shorter pause. Now each read gives a cache the
number of each member's last ended manifest, and the cache retains nothing up to that number. It keeps the numbers in `ended-origins.json`,
so that no recovery takes them back.

**What remains.** Case (a) at a cache that never read the end, or has lost its data directory. No fix keeps bug 116 fixed: the recovered
ledger lacks the entry and the trust anchor is down, so every input of that cache is the same as in a history without the command, in which
it must serve the ROAs. Undoing the fix of bug 116 would be worse: that bug makes prefixes unreachable after two outages, whereas this
one keeps a former member's prefixes reachable, and needs a lost repository and a lost file besides.

**Tests.** `TestRetentionEndsThreeCyclesAfterTheIssueOfTheTrustAnchorsManifest`, `TestEndOfOriginsEndsTheRetentionOfThatManifestAndEarlierOnes`
and `TestRestartedCacheKeepsAnEndOfOriginsThatTheRepositoryHasLost` fail without their fixes. Both original cases pass.
[The script](../../knownissues/scripts/cache-serves-ended-origins) now empties the cache's data directory, and is the expected failure.

**Cost.** A file in the cache's data directory. A trust anchor whose clock is behind has that much less time for its copies. A compromised
replica can make a cache drop expired ROAs, as a standard validator does, until that file is deleted.
