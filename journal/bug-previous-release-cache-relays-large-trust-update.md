# Open bug: a v0.2.0 cache relays a large trust update

Bug 227, a remaining variant of bug 34. A model tester found it. Once the trust update exceeds 1 MiB, a v0.2.0 router behind v0.2.0 caches
gets no new view, and keeps routes under a revoked key.

**Cause.** That cache relays the update whatever its size, and the fix of bug 34 is in the cache.

**Options.** No fix has been built. A replica could omit the update for such a cache, but its request for `/v1/trust` is the same as that of
8d20c4c, which must get it. The replica would have to remember what the same client asked of `/rrdp/update`. The documented order of the
upgrade avoids the bug, because members' revocations enter the update only through upgraded CAs, which follow every cache.

The expected-failure test is [its script](../knownissues/scripts/previous-release-cache-relays-large-trust-update).
