# Bug 320: a late standard neighbour got End-of-RIB after the other peers' retention

A model tester found it. The fix of bug 262 caused it. A router with a dead peer restarted, its BIRD provider returned after 17 s
of a `restart_time` of 30 s, and the customer withdrew the provider's route at 30.4 s.

**Cause.** The limit for a waiting standard peer counted only from the start of its session. The other peers' retention counts from the router's start.

**Fix.** The first such peer waits at most 2/3 of what remained of the wait for sessions when its session started, and the others 5/6.
A limit from the router's start alone would give late peers End-of-RIB together and at once, which was bug 262.

**Test.** `TestBlockedPeersGetEndOfRIBAfterTimeToSendTheirTablesAndWithinTheRetention`, which also restores the cases "late sessions" and "table never ends".

**Cost.** Such a peer can get End-of-RIB before the table of a peer that returns still later.
