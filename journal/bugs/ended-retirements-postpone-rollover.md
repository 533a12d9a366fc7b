# The ends of retirements looked like an order

A model review found it in the unreleased [prediction of an order's rollovers](../order-resigns.md).

**How it showed.** A scheduled rollover through nine routers took 3.5 to 3.8 s instead of 0.2 to 0.5, if the retirements of eight keys had ended within the previous minute. No route was lost.

**Cause.** A router forgets at a revocation that it has sent the key. So at the end of its retirement the key looked like a revoked standby, and the router postponed re-signs for keys that stayed.

**Fix.** A key that was retired is no sign of an order. **Test.** `TestEndsOfRetirementsDoNotLookLikeAnOrder`.
