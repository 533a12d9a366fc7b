# A leader with a slow disk fails most commands

A model tester found it. With 1 s per `fsync` the leader kept its role, and 67 of 77 commands failed. The same disk at a follower failed none.

**Cause.** A replica handles no message during a write, so each confirmed read waited for about three of the leader's. Only a write of over 3 s suspended it.

**Fix.** A leader transfers its role when three of its last five writes took over 0.5 s, and the slowest recent write of each replica of a majority took under a quarter of that.
The comparison keeps equally slow replicas, or large entries, from causing transfers without end, each of which discards the routers' reports.

**Test.** `TestLeaderWithASlowDiskTransfersItsRoleOnlyToAFasterMajority`, `TestTransfersKeepTheInvariantsUnderFaults`.

**Cost.** Raft messages carry the duration in a header field that was unused there. A replica of an earlier release counts as fast.
