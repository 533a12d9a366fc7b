# A keepalive test failed under load

CI found it: `TestProbesOfAStandardPeerSendOneKeepaliveASecond` got no keepalive in 3 of 5,000 runs on loaded cores.

**Cause.** The control writer counted the least interval between keepalives from the moment its goroutine first ran, which can be long after the session's start.

**Fix.** It counts from the session's start, which follows the handshake's keepalive. The first periodic keepalive is no longer late by that delay either.

**Test.** The test is unchanged, and passed 3,000 runs in 150 processes on two cores. No cost.
