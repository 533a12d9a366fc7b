# Bug 464: a router that resumes signing delays another member's emergency

A model tester found this regression of bug 458's fix. A router got a key after a quarantine and re-signed 40,000 routes for a slow
standard peer. Another member's emergency with one route through it took 27.5 s instead of 4.4 s. The emergency's deadline still applies.

**Cause.** `SetSigningKey` queues all those routes in the emergency lane, and the drain waits until that lane is empty.

**Fix.** These routes stay in `laneResigns`, and the change ends the pause and the postponement as a revocation does, which keeps bug 458 fixed.

**Second cause.** A standard peer acknowledges nothing, so the sender dequeued one batch of 512 routes per processor, and each of the drain's waves waited behind them.
The peer read 11,000 routes during the emergency with 8 processors, and 36,000 (27.1 s) with 32. `socketWindow` now starts at two batches and grows
only while signing takes longer than writing. With 32 processors the peer reads 4,700 to 5,600 routes (3.5 to 4.1 s).

**Test.** `knownissues/scripts/first-key-delays-unrelated-emergency`.
