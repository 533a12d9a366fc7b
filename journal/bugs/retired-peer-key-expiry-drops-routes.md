# Bug 255: the expiry of a peer's retired key dropped routes

A model tester found it. A standard peer signed one of its 20 routes with its new key, and lost the other 19 after the rollover.

**Cause.** The stalled drain revoked the old key, which then expired for that peer because of its one valid route.

**Fix, tests and cost.** Those of [bug 254](stalled-drain-revokes-key-in-use.md): the drain is held.
