# Open bug 333: a BIRD that restarts with the router does not wait for its table

A model tester found this remainder of bugs 183 and 327; 8d20c4c shows it too. The routes of a peer that returns late are withdrawn beyond BIRD.

**Cause**, from the code and the timing: the router sets the Restart State bit, so BIRD does not wait for its End-of-RIB.

**Not tried yet.** Clearing the bit for a peer that was last seen as a standard one.

The expected-failure test is [its script](../knownissues/scripts/restart-state-bit-ends-bird-table-early).
