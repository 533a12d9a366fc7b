# A paused router ended its table early

A model tester paused a restarted router for 11 s during a peer's table. Its End-of-RIB then preceded 1,900 of 2,000 routes that waited in its own socket.

**Cause.** The deferral counted the pause as the peer's idle time, and polled before the reader ran.

**Fix.** At most 0.2 s between two polls counts as idle time. The limits that follow from the peers' timers still count all of it.

**Tests.** `TestPauseOfTheRouterIsNoIdleTimeOfItsPeers`, and the script of this name.
