# Bug 359: a connection collision after a restart made FRR drop the retained routes

A model tester found it on a link with a round trip of 200 ms, in 5 of 32 restarts beside an FRR with the higher router ID.

**Cause.** FRR had the router's KEEPALIVE, established that connection and closed its own. The router, still in OpenConfirm, read FRR's OPEN
on the other connection and sent a Cease on the established one.

**Fix.** An inbound OPEN that would displace an outbound connection in OpenConfirm waits for that connection's result. After a KEEPALIVE
the inbound connection is refused. After an error, or after 1 s, it proceeds as before.

**Test.** `TestCollisionKeepsTheOutboundConnectionThatThePeerHasEstablished`, `TestCollisionFollowsTheRouterIDIfTheOutboundConnectionIsNotConfirmed` and the tester's script.

**Cost and limits.** Such a collision takes up to 1 s longer. If the KEEPALIVE is later still, the router IDs decide.
