# Bugs 378 and 379: a cleared Restart State bit blocked BIRD

A model tester found both in the attempt at [bug 333](restart-state-bit-ends-bird-table-early.md). Of two BIRDs that restarted with the router, the first
ended its table without the other's routes (378). One that had returned 19 s before the router stayed silent beyond its other peers' retention (379).

**Cause.** Without the bit, BIRD advertises nothing before the router's End-of-RIB.

**Fix.** The attempt was undone. **Test.** The tester's scripts, and `TestRestartedRouterWaitsForRoutesAfterTheEndOfRIBOfARestartedStandardPeer`, which requires the bit.

**Cost.** Bug 333 is open.
