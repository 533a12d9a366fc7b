# Bug 448: a kernel route for one TOS value decided a next hop

A model tester suspected it, and a script against the real system showed it. After `ip route add blackhole 10.0.1.0/25 tos 0x10`, the router withdrew
a route whose next hop the kernel still resolved. 8d20c4c does so too.

**Cause.** `parseRoute` ignored `rtm_tos`.

**Fix.** It skips such routes, as it does source-specific ones.

**Test.** `TestTOSSpecificRouteNeitherResolvesNorHidesANextHop`, and the script.

**Cost.** A next hop that only a TOS-specific route covers no longer resolves.
