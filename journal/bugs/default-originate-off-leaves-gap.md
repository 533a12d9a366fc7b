# Turning default_originate off left a gap

Bug 178, found by a model tester.

**Symptom.** The peer got a withdrawal of 0.0.0.0/0, and only then the table's default route.

**Cause.** `sendDefaultRoutes` withdrew the own default routes whatever the table had.

**Fix.** A default route of the table is queued as if it had been advertised. Its batch replaces the own route, or withdraws it if the
export policy rejects the learned one.

**Test.** `TestLearnedDefaultRouteReplacesTheOriginatedOneWithoutAWithdrawal`.

**Cost.** None.
