# Bug 245: a lagging standard cache makes a stale peer withdraw routes under a new key

A model tester found it in the fix of [bug 43](new-router-uses-revoked-route-unsigned.md). In a scheduled rollover, a router whose standard cache had lost the
repository lost all 50 routes of a cut-off neighbour for almost a cycle.

**Cause.** The router took a fresh view as proof that a key was revoked, and named it as missing. A standard view's age counts from End of Data, and the cache
can be two cycles behind that.

**Fix.** Under a standard view, a key is named only after an End of Data that follows its first route. A scheduled rollover publishes a key two cycles before
its use, so a cache that still answers then has it.

That alone brought bug 43 back for 0.1 cycle, until the next periodic query. So a route under an unknown key now causes a query, before the refresh timeout ends.
Waiting two cycles for proof was rejected, since it is bug 43.

**Tests.** `TestStandardViewNamesAKeyAsMissingOnlyAfterAnEndOfDataThatFollowsItsRoutes` and `TestRequestedQueryPrecedesTheRefreshInterval`.

**Cost.** A standard cache gets extra Serial Queries, at most three per refresh timeout. If it answers after the refresh timeout, a stale peer's revoked routes are used
until it does. By reasoning, not by a run: an emergency that switches to a key younger than two cycles can still have its routes withdrawn under both partitions.
