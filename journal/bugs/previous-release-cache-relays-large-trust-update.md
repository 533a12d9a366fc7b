# A v0.2.0 cache relayed a large trust update

Bug 227, a remaining variant of bug 34. A model tester found it. Once the trust update exceeded 1 MiB, a v0.2.0 router behind v0.2.0 caches
got no new view, and kept routes under a revoked key.

**Cause.** That cache relays the update whatever its size, and the fix of bug 34 is in the cache.

**Fix.** Above 1 MiB, a replica gives such a cache only the root's blocks; v0.2.0 ignores the members' blocks anyway. Its request for `/v1/trust`
is the same as that of 8d20c4c, so the replica remembers which caches last read `/rrdp/update` without `notices`. The reduced update has another
hash, so a client repeats its read if the replica has forgotten or mistaken it in between. An upgraded cache sends a v0.2.0 router the same
blocks, so that router now learns of the federation's TLS revocations too.

**Test.** `TestPreviousReleaseCacheGetsOnlyRootBlocksOfLargeTrustUpdate` fails without the fix. The script
`previous-release-cache-relays-large-trust-update` passes.

**Cost.** Up to 64 cache names per network in each replica's memory.
