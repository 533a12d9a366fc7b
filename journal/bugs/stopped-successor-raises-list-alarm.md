# A stopped successor raises the alarm about the list

A model tester found it in the fix of [replaced-replica-raises-no-list-alarm](replaced-replica-raises-no-list-alarm.md).
A cache with a correct list raised `replica_list_outdated` if it started while a replica that had replaced another was down.

**Cause.** A node cannot tell a stopped successor's address from that of the retired replica.

**Fix.** A replica names a successor only if it is that one, or its last read of that one's revocation records has succeeded.

**Test.** `TestReplaceRetiresLeaderAndAdmitsSuccessor`.

**Cost.** A node with an outdated list has no alarm while the successor is down.
