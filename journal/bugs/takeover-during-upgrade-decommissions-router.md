# A takeover during an upgrade decommissions a router

A model tester found it. While a replica ran v0.3.0, a standby's takeover applied its old removal of a router that had been enrolled again.

**Cause, fix and cost.** As in [last-replica-upgrade-repeats-old-reloads](last-replica-upgrade-repeats-old-reloads.md).

**Test.** `TestTakeoverBeforeTheLogStartsAppliesOnlyTheQueuedEventsThatAreStillInForce`.
