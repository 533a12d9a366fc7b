# Bug 247: a cut-off peer supplies a revoked route to a new router

A model tester found it. A router with an empty data directory used all 50 revoked routes of a cut-off neighbour that had stopped signing, without limit.

**Cause.** The list of [bug 42](cut-off-peer-supplies-revoked-route-unsigned.md) held only keys that the router had held or requested, and unsigned routes cause no request.

**Fix.** A router that does not sign under a stale view lists that view's keys to its peers. A peer names as missing those that a later read lacks, unless it still
retains their routes. Only a read after the list counts, so that a lagging view cannot repeat [bug 245](lagging-standard-cache-withholds-new-key-routes.md).

Sending every fresh view's keys on every session was rejected: it costs up to 1.6 MB per session when no router is stale.

**Test.** `TestStaleRouterThatStopsSigningWithdrawsTheRoutesUnderAKeyThatItsPeerNeverHeld`.

**Cost.** A new feature bit and message, 25 bytes per key and session, and a pass over those keys per refresh timeout at both ends, all only while a stale router does not sign.

**The first table** of each session still preceded the answer. Such a router now delays it by 7 s at the default cycle, and by at most a quarter of the
peer's restart time. Over six session starts, no revoked route was announced. The test is `TestFirstTableOfAStaleRouterThatDoesNotSignWaitsForMissingKeys`.
The cost is that delay, for routes that the peer does not retain.

**What remains.** A peer without a record of the revocation answers only after its next read, which takes two cycles behind a standard cache:
[the script](../../knownissues/scripts/first-table-of-stale-peer-holds-revoked-route). Until then it cannot tell a revoked key from one that its cache has yet to get.

**Attempt.** A build held the first table for 2.5 cycles, and the script passed. But without any revocation, the peer's restart then cost all 50 valid routes
for 2.5 cycles (12.7 s instead of 1.5 s), which is 25 minutes by default. That breaks P5 for a whole table at each session start, so it was dropped.

**Fixed by the relay,** through which the neighbour learns of the revocation itself. The list of stale keys and the delay are [deleted](../one-fallback.md). With `--cut-off` the script blocks the relay too. That case is fixed by [path keys](../path-keys.md).
