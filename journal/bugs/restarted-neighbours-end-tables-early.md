# Bug 241: restarted neighbours ended their tables early (fixed for Pathseal neighbours)

A model tester found it. The fix of [bug 183](restart-bit-makes-neighbour-end-table-early.md) caused it.

**Symptom.** Three routers in a row stopped, and the middle one started 13 s before the others. The customer sent End-of-RIB with 0 of
100 routes.

**Cause.** All neighbours that waited for the middle router's End-of-RIB got it at once, although each lacked the others' tables.

**Fix.** Since [bug 240](rolling-restart-empties-table-of-third-router.md), a Pathseal neighbour advertises without that End-of-RIB.
So several waiting neighbours get it only after half of `restart_time`, once no table has grown for 4 × `connect_retry`, which covers
their own wait for sessions. The wait for peers without a session is the upper limit.

**Test.** `TestEarlyEndOfRIBGoesOnlyToPeersThatCannotWait`. The tester's script lost no route, also with a gap of 55 s.

**Cost.** In this case End-of-RIB comes 60 to 120 s after the router's start by default, and standard neighbours advertise only then.

**Second fix.** [Bug 262](late-pathseal-neighbours-end-tables-early.md) replaced that wait by a gate for each session. Standard
neighbours now get End-of-RIB one at a time, providers and lateral peers first. The customer then lost 0 of the provider's 100 routes instead of all.

**What remains.** The provider still gets End-of-RIB before the customer's routes:
[the script](../../knownissues/scripts/restarted-standard-neighbours-end-tables-early), which now checks both directions. No order avoids it.
Neither neighbour sends a route before its End-of-RIB, and the restarted router has none of theirs, so the first End-of-RIB lacks the other's routes.
