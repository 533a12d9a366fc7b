# The Restart State bit made a restarting neighbour end its table early

Bug 183, found by a model tester. The fixes of bugs 77 to 79 exposed it.

**Symptom.** A Pathseal provider restarted, and its BIRD or v0.2.0 customer did so 15 s later. The next router withdrew about half of
100,000 routes. Commit d1ccf97 has the tester's script, whose trigger is a race.

**Cause.** The router set the bit until its End-of-RIB, which a dead or silent peer holds for a minute. A restarted neighbour does not
wait for a peer with that bit (RFC 4724 section 4.1).

**Fix.** The bit is set only until the router advertises. That alone would deadlock: the neighbour waits for the router's End-of-RIB,
and the router for the neighbour's table. So a peer that has set the bit when the router has not gets End-of-RIB ahead of the others,
once all other tables are complete or after half of `restart_time`. The others get it after that peer's table.

**Test.** `TestNeighbourThatRestartsAfterTheRouterHasAdvertisedWaitsForItsTable` and `TestRestartDeferralFollowsProgress`. The script
lost no route with BIRD, with a dead peer and with v0.2.0, with its wait raised to 60 s to include End-of-RIB.

**Cost.** While the router waits for a dead peer, a neighbour that restarts defers its advertising for up to half of `restart_time`.
Its routes are retained meanwhile. The fix caused bugs [240](rolling-restart-empties-table-of-third-router.md) and
[241](restarted-neighbours-end-tables-early.md).
