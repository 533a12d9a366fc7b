# A restarted router withheld changes while a peer was down

A model tester restarted a router while one of its peers was down, and then ended or drained its upstream session. Its other peers kept the dead routes for 107 s. v0.4.0 took 0.1 s.

**Cause.** The attempted fix of [joint-restart-withdraws-retained-routes](joint-restart-withdraws-retained-routes.md) held the whole session back.

**Fix.** That hold is deleted, with the three events that ended it early. **Cost.** Part of that bug is open again.

**Test.** `TestPeerThatRetainsRoutesGetsEndOfRIBOnlyAfterTheCompleteTable` requires a route and its withdrawal while a peer is missing.
