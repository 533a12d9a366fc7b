# Bug 458: an emergency's pause kept a router's routes unsigned

A model tester found this remainder of bug 440. During another member's emergency, a router lost its caches and `key revoke` ended its key.
It got a new key at once, but a neighbour with `require_bgpsec` lacked 4,096 routes for 29 s.

**Cause.** The unsigned routes bypassed the pause, but their signed replacements did not.

**Fix.** A router that had no key queues the new key's signatures in the emergency lane too. The longest outage was then 0.7 s.

**Test.** `TestEmergencyDoesNotPauseTheSigningOfUnsignedRoutes`, and the tester's script.

**Cost.** A concurrent emergency's re-signs share that lane, and its drain waits for it. That is [bug 464](first-key-delays-unrelated-emergency.md).
