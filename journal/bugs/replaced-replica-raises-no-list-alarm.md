# A replaced replica raises no alarm about the list

A model tester found it. After `repo replace`, a CA and a cache that still listed the old address raised no `replica_list_outdated`.

**Cause.** The check compared only the numbers of replicas.

**Fix.** The repository names the replicas that have replaced another. Until each of them has answered at a listed address, the node asks all addresses for their names, at most every 30 s,
and raises the alarm. Comparing addresses would be wrong behind address translation, and asking always would load the replicas for nothing.

**Test.** `TestReplicaListIsOutdatedIfNoAddressIsThatOfASuccessor`.

**Cost.** A response header and a field of the lease. The alarm is [absent while the successor is down](stopped-successor-raises-list-alarm.md).
