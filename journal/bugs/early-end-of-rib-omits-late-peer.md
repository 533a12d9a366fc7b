# Open bug 331: an early End-of-RIB omits a late peer's routes

A model tester found it in the fix of bug 320. A restarted BIRD gets End-of-RIB at two thirds of `restart_time`, and withdraws the routes of a peer that returns later.
8d20c4c loses them sooner.

**Cause.** BIRD sends nothing before that marker, and `selectEarlyEndOfRIB` reserves a third of the other peers' retention for its table.

**Attempt.** Without the reserve, this bug's script passed and that of bug 320 failed: a route went at 30.4 s. Bug 320 is worse, because it
needs only a dead peer, so its fix stays. A reserve of 15 s would narrow the window, but leave less time for a large table; that was not run.

**Given up.** BIRD's table follows the router's End-of-RIB, and must reach the other peers before their retention ends. So the marker is
due before that end if the absent peer is dead, and not before it if that peer returns at the last moment. The router cannot know which.

The expected-failure test is [its script](../../knownissues/scripts/early-end-of-rib-omits-late-peer).
