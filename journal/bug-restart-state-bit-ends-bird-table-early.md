# Bug 333: a BIRD that restarted with the router did not wait for its table

A model tester found this remainder of bugs 183 and 327; 8d20c4c shows it too. The routes of a peer that returned late were withdrawn beyond BIRD.

**Cause.** The router set the Restart State bit, so BIRD did not wait for its End-of-RIB (RFC 4724 section 4.1).

**Fix.** The speaker clears the bit towards a standard peer whose OPEN has that bit and a Forwarding State bit. If it has sent its OPEN
first, it closes that connection and dials again. It sends no NOTIFICATION for that, nor for other changes of its offer.
The bit exists against a deadlock, which the early End-of-RIB of bug 183 already prevents.

**Test.** `TestOnlyAGracefullyRestartedStandardPeerGetsNoRestartStateBit`. The tester's script lost no route in two runs.

**Cost.** RFC 4724 requires the bit on that session. The session can start one `connect_retry` later. The neighbour advertises only after
the router's End-of-RIB, so several such neighbours have [bug 241](bug-restarted-neighbours-end-tables-early.md) instead of this one.
