# Bug 263: a restarted router deferred longer than its peer retained its routes

A model tester found it. The fix of bug 35 caused it. At a cycle of 10 s, a legacy router with a dead peer advertised after 10 s,
and its signing neighbour withdrew its routes after 6 s.

**Cause.** A Pathseal router retains routes for its own `restart_time`. The deferral knew only that of the restarted router.

**Fix.** The deferral keeps one rule: each peer gets the routes before its retention ends, and End-of-RIB only after every table that can
arrive within that retention. Advertising therefore starts at the latest after half of any connected Pathseal peer's `restart_time`.

**Test.** `TestEndOfRIBFollowsEveryTableThatStartsWithinTheRetention`, which is seeded.

**Cost.** Beside such a peer, the first advertisement can come from a partial table.
