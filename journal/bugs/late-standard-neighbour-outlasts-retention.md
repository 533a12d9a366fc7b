# Bug 320: a late standard neighbour got End-of-RIB after the other peers' retention

A model tester found it. The fix of bug 262 caused it. A router with a dead peer restarted, its BIRD provider returned after 17 s
of a `restart_time` of 30 s, and the customer withdrew the provider's route at 30.4 s.

**Cause.** The limit for a waiting standard peer counted only from the start of its session. The other peers' retention counts from the router's start.

**Fix.** The first such peer is due at 2/3 of the wait for sessions, and the others at 3/4. A later session gets 1/6 or 1/3 of what remains.
A first attempt left BIRD only 4 s, and the script still failed: an idle BIRD 2.0 was seen to take 6 s to send its table.
A limit from the router's start alone would give late peers End-of-RIB together and at once, which was bug 262.

**Test.** `TestBlockedPeersGetEndOfRIBAfterTimeToSendTheirTablesAndWithinTheRetention`, which also restores the cases "late sessions" and "table never ends".

**Cost.** Such a peer can get End-of-RIB before the table of a peer that returns still later.
