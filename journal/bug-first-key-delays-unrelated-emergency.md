# Bug 464: a router that resumes signing delays another member's emergency

A model tester found this regression of bug 458's fix. It is open. A router got a key after a quarantine and re-signed 40,000 routes for a slow
standard peer. Another member's emergency with one route through it took 27.5 s instead of 4.4 s. The emergency's deadline still applies.

**Cause.** `SetSigningKey` queues all those routes in the emergency lane, and the drain waits until that lane is empty.

**Why it stays.** It was found too late to test a change, so none was tried. Bug 458 was worse, since it lost routes for 29 s, and its fix stays.
The likely fix is to keep these routes in `laneResigns`, and to end the pause and the postponement as `ReleaseResigns` does.

**Test.** `knownissues/scripts/first-key-delays-unrelated-emergency`.
