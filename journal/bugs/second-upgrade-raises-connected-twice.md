# A second upgrade raised `router_connected_twice`

A model tester rolled a dialling router back to v0.4.0 and upgraded it again. Its CA raised the critical alarm for a copied TLS key.

**Cause.** v0.4.0 names no data directory, which counted as a different one that had answered while the router's own existed.

**Fix.** An instance that was not named overlaps with none. No cost.

**Test.** `TestRouterThatSentNoInstancesOverlapsWithNoOther`.
