# A queued order pre-empted an emergency

A model tester who reviewed [that fix](second-order-discards-staged-key.md) started an emergency while one order staged and another was queued. The leaked key stayed valid for four cycles.

**Cause.** The emergency pre-empted the first order, which released the second. Only the queueing of an order checked for an emergency.

**Fix.** A queued order also waits until an emergency has revoked its keys. No cost.

**Test.** `TestQueuedOrderDoesNotPreemptAnEmergency`.
