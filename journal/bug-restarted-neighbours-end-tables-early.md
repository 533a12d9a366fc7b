# Bug 241: restarted neighbours ended their tables early (fixed for Pathseal neighbours)

A model tester found it. The fix of [bug 183](bug-restart-bit-makes-neighbour-end-table-early.md) caused it.

**Symptom.** Three routers in a row stopped, and the middle one started 13 s before the others. The customer sent End-of-RIB with 0 of
100 routes.

**Cause.** All neighbours that waited for the middle router's End-of-RIB got it at once, although each lacked the others' tables.

**Fix.** Since [bug 240](bug-rolling-restart-empties-table-of-third-router.md), a Pathseal neighbour advertises without that End-of-RIB.
So several waiting neighbours get it only after half of `restart_time`, once no table has grown for 4 × `connect_retry`, which covers
their own wait for sessions. The wait for peers without a session is the upper limit.

**Test.** `TestSeveralBlockedPeersGetEndOfRIBOnlyAfterTimeToSendTheirTables`. The tester's script lost no route, also with a gap of 55 s.

**Cost.** In this case End-of-RIB comes 60 to 120 s after the router's start by default, and standard neighbours advertise only then.

**What remains.** Standard neighbours send nothing before End-of-RIB, so the longer wait does not help them:
[the script](../knownissues/scripts/restarted-standard-neighbours-end-tables-early). The tester saw this before the fix of bug 183 too. One of
them must get End-of-RIB first; an order by role would save the routes of one direction, and was not tried. By the code, Pathseal neighbours
that return after half of `restart_time` also get End-of-RIB at once.
