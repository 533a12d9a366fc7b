# A reload of cluster_id did not recover routes

Bug 98, found by a model tester.

**Symptom.** A reflector that got its own `cluster_id` by reload had none of the 100 routes that the shared value had rejected.

**Cause.** A CLUSTER_LIST loop counted as a withdrawal, so the route was not stored. A wrong value that was reverted deleted stored
routes for good.

**Fix.** Such a route is stored as `filtered`. AS path and ORIGINATOR_ID loops still count as withdrawals, because `asn` and
`router_id` need a restart. A ROUTE-REFRESH was rejected: reloads promise to need none.

**Test.** `TestReloadOfClusterIDAppliesToStoredRoutes`.

**Cost.** Reflectors that share a `cluster_id` store each other's reflected routes. They counted towards `max_prefixes` until
[bug 249](cluster-loop-routes-exceed-prefix-limit.md) was fixed.
