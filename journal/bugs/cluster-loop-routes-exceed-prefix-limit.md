# Routes with a CLUSTER_LIST loop counted towards max_prefixes

Bug 249, found by a model tester. The fix of [bug 98](cluster-id-reload-misses-routes.md) caused it.

**Symptom.** With an unchanged configuration, a reflector closed its session to another reflector of the same cluster with Cease 6/1.

**Cause.** The routes that the other reflector returns had become stored routes, and the limit counted all of those.

**Fix.** The table counts a peer's routes with such a loop, apart from retained ones, and the limit subtracts them. They count once a reload
of `cluster_id` ends the loop. Dropping them and sending a ROUTE-REFRESH was rejected: reloads promise to need none.

**Tests.** `TestPrefixLimitDoesNotCountClusterLoops` and `TestClusterLoopCountOmitsRetainedRoutes`.

**Cost.** `max_prefixes` does not bound the memory for an iBGP peer's looped routes. Storing a rejected route takes one more comparison.
