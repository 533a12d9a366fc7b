# Bug 74: a dry run missed a session that stalled while idle

A model tester found it. The dry run listed no risk, and the emergency lost 100 of 100 routes behind that session.

**Cause.** The check waited for earlier output to be consumed, and an idle session has none.

**Fix.** It then sends a marker and waits for that too. A standard peer gets a KEEPALIVE, at most one a second as RFC 4271 requires, and its TCP must
acknowledge it. The age of the last received message was rejected as a sign: it is a third of the hold time on a healthy session.
BGP has no echo, so a standard peer whose kernel still acknowledges cannot be told from a healthy one.

**Tests.** `TestCountProbeShowsAStalledPeerThatWasSentTheKey`, `TestProbeOfAnIdleSessionWaitsForThePeer` and `TestProbesOfAStandardPeerSendOneKeepaliveASecond`.

**Cost.** One message and one round trip per dry run, key and session that was sent the key.
