# Bugs 386 and 387: a late dial ended the new session

Two model testers found this remainder of bug 359 on a link with 200 ms of delay; 8d20c4c shows it too. BIRD and FRR dropped the routes that they had retained.

**Cause.** The router's dial completed after the peer had established its own connection, and the peer took it for another restart.

**Fix.** An accepted OPEN cancels a dial in progress.

**Test.** `TestInboundOpenCancelsAnUnfinishedDial`, and the testers' scripts.

**Cost.** If that connection then fails, the next dial waits for `connect_retry`.
