# A CA's second upgrade undoes later decisions

A model tester found it. A CA that was upgraded, rolled back and upgraded again published a withdrawn ROA and lifted a freeze.

**Cause, fix and cost.** As in [last-replica-upgrade-repeats-old-reloads](last-replica-upgrade-repeats-old-reloads.md).

**Test.** `TestTakeoverBeforeTheLogStartsAppliesOnlyTheQueuedEventsThatAreStillInForce`.
