# Open bug 330: v0.2.0 caches hold a decommissioned router's drain

A model tester found it in the fix of bug 307. Beside a peer that does not re-sign, the key stays valid for 144 cycles instead of 3.

**Cause.** A v0.2.0 cache drops the probe's flag, so a router treats each of its probes as forbidding the fallback.

**Why it stays.** The router cannot tell the cases apart, and the other default loses routes in a scheduled rollover. No further fix was tried.
The documented order upgrades caches before routers, and `key revoke` ends the drain.

The expected-failure test is [its script](../knownissues/scripts/previous-cache-holds-decommission).
