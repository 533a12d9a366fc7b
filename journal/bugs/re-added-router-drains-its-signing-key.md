# Bug 221: the key of a router that was enrolled again was drained while it signed

A model tester found it. Reloads removed and restored a router, whose switch then waited for a cut-off router. Its peers took its routes unsigned, and
one withdrew 20 of 20 prefixes for the whole wait.

**Cause.** The decommissioning kept probing the key. The router could not re-sign before its switch, so its peers saw a stalled drain.

**Fix.** A scheduled drain pauses while a router signs with the key and has a pending switch. Its timeouts, including the fixed wait for routers that
cannot report, count from the resumption. Emergencies and keys with an unknown cause do not pause. Cancelling the decommissioning was rejected: it does
not cover a [renamed router](renamed-router-skips-fallback-wait.md), or one that is restored with a key that still drains.

**Test.** `TestDrainOfARouterThatIsEnrolledAgainStartsWithItsSwitch`.

**Cost.** The key stays valid until the switch, and `key revoke` ends that.
