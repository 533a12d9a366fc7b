# Open bug 331: an early End-of-RIB omits a late peer's routes

A model tester found it in the fix of bug 320. A restarted BIRD gets End-of-RIB at two thirds of `restart_time`, and withdraws the routes of a peer that returns later.
8d20c4c loses them sooner.

**Cause.** BIRD sends nothing before that marker, and `selectEarlyEndOfRIB` reserves a third of the other peers' retention for its table.

**Not tried yet.** Reserving at most 15 s would narrow the window, but leave less time for a large table. Without a reserve, bug 320 returns.

The expected-failure test is [its script](../knownissues/scripts/early-end-of-rib-omits-late-peer).
