# The audit lets an order take until its deadline in every island

A model review found it. If an order covered one router that is not the lab's, none of its rollovers had an emergency's deadlines.

**Cause.** The audit did not know where that router was attached.

**Fix.** The first pass records each router's BGPsec peers that are not the lab's. The order's deadline applies to the external router itself, and to an island with such a peer in its network.

**Test.** Three cases of `TestOrderedEmergencyHasTheOrdersDeadlineOnlyIfAnInputCanHoldItsGates`.
