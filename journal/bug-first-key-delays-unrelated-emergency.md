# Bug 464: a router that resumes signing delays another member's emergency

A model tester found this regression of bug 458's fix. A router got a key after a quarantine and re-signed 40,000 routes for a slow
standard peer. Another member's emergency with one route through it took 27.5 s instead of 4.4 s. The emergency's deadline still applies.

**Cause.** `SetSigningKey` queues all those routes in the emergency lane, and the drain waits until that lane is empty.

**Fix.** These routes stay in `laneResigns`, and the change ends the pause and the postponement as a revocation does, which keeps bug 458 fixed.

**Test.** `knownissues/scripts/first-key-delays-unrelated-emergency`.
