# A stale cache hides a revocation from standard routers

A model tester found it with RTRlib, which kept a revoked key for 8 cycles behind a stale cache.

**Cause.** The [earlier fix](stale-cache-withholds-revocation.md) answered only Serial Queries. After No Data Available, RFC 8210 has a router send Reset Queries.

**Fix.** The cache remembers which keys a session's router holds, and answers a Reset Query if one of them is revoked, with the shortened Expire Interval.
It keeps that by source address for a router that reconnects. It does not answer every Reset Query, because a Pathseal router without earlier data would count the answer as fresh.

**Test.** `TestStaleServerAnswersAResetQueryOnlyToWithdrawARevokedKey`.

**Cost.** One full response per revocation and router. Routers at one source address needed [a further fix](restarted-router-takes-stale-data-for-fresh.md).
