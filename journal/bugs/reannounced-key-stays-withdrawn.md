# A key that a standard cache announces again stays withdrawn

Bug 319, found by a model tester. It is open, and a regression from 8d20c4c that came with the fix of bugs 27 and 29.

**How it showed.** The script `random-paths` fails: a standard cache withdraws a key and announces it again in one RTR session, and
correctly signed routes stay invalid.

**Cause.** The withdrawal counts as a revocation, which only an attested read disproves.

**Attempt.** The cache that withdrew a key could restore it with a later serial of the same session. The property test of view selection
passed, because its caches never go back. But when StayRTR was given a file with a key, one without it, and the first file again, the
router showed the route under the revoked key as `valid`. Without the change it stayed invalid. The change was dropped.

**Why no fix keeps both promises.** In one history the key was withdrawn by mistake and returns. In the other it was revoked, and the
cache then loads older data, or its validator reads a repository that was recovered from a backup. The router gets the same PDUs in both:
the serial counts the cache's changes, and a Router Key PDU has no time or repository position. So it must treat them alike, and an
applied revocation must survive any cache failure. A new key in the same serial proves nothing, since older data can have keys that the
router has never seen.

**Tests.** [The script](../../knownissues/scripts/reannounced-key-stays-withdrawn) is the expected failure.
`TestRolledBackStandardCacheRestoresNoKeyInTheSameSession` fails with the attempt.

**Cost.** Behind standard caches alone, such a key's routes are invalid until its next rollover, or until the router is started without
`withdrawn-keys.json`.

**Why its cause was not undone.** The attempt above is the smallest undo, and the old bug is worse.

| | With the rule | Without it |
|---|---|---|
| Trigger | A validator drops only some of a network's keys and lists them again, as after a mistaken SLURM filter | A validator loads older data, or reads a recovered repository |
| Effect | Routes are rejected, and `route show` gives the reason | Routes under a stolen key are `valid`, and nothing shows it |
| Promise | None of the five: no rollover withdraws a key that returns | P1 and P4 |

So `random-paths` still fails, because its model expects such a key to return. It passes without the line that returns one.

**With the relay,** a router that also names a federation cache gets the attested read that restores the key through any Pathseal peer. A peer's list of missing keys
cannot replace that: a key's absence from it would let one neighbour undo a revocation.

**Fixed where the CA reaches the router.** The [cache tunnel](../cache-tunnel.md) confirms the key from the repository
([script](../../knownissues/scripts/reannounced-key-stays-withdrawn-despite-ca)). The router of the open script has no CA.

**What is proven.** The argument holds for a router that no path connects to the repository. It does not cover one whose CA reaches the repository but no cache,
or one that has a Pathseal peer. Either could pass on an attested read, which is not built.
