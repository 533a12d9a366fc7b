# Bug 330: v0.2.0 caches held a decommissioned router's drain

A model tester found it in the fix of bug 307. Beside a peer that does not re-sign, the key stayed valid for 144 cycles instead of 3.

**Cause.** A v0.2.0 cache drops the probe's flag, so a router treated each of its probes as forbidding the fallback.

**Fix.** Such a cache relays the wave number unchanged. For a decommissioned router's key, or one that may be stolen, the CA fixes the wave's 24 high bits,
and a router behind such a cache takes them as the permission.

**Tests.** `TestWaveAllowsTheFallbackOnlyWhileTheKeyNeedsAnEarlyRevocation` and `TestProbesOfAPreviousReleaseCacheKeepSignatures`.

**Cost.** As in 8d20c4c, such a router then asks even if another router rejects unsigned routes, which it cannot learn through that cache.
One in 2^24 random waves has those bits by chance.
