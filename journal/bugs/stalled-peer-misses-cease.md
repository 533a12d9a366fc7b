# A stalled peer misses the Cease

A model tester suspected it, and a script confirmed it. After `peer shutdown`, a peer that read nothing for a few seconds saw the connection end without a NOTIFICATION, which means a graceful restart.

**Cause.** The rest of the interrupted write and the NOTIFICATION had one second, and the peer another to read them.

**Fix.** After a Cease the connection stays until the peer closes it or accepts nothing for the send hold time, also if the peer has been removed. The next session or the router's stop ends that wait.

**Test.** `TestStalledPeerGetsTheCeaseAfterItsRemoval` and `TestUnreadCeaseKeepsTheConnectionOnlyUntilALimit`.

**Cost.** One socket for each such peer, for up to `send_hold_time` without progress. No command waits longer.
