# Bug 32: a revoked route is shown valid after an outage

Found by a model tester. It lasted up to 0.55 s with a full table.

**Cause.** The API took freshness from the new view before its sweep had ended.

**Fix.** Route states, reports and the alarm use the applied view. A route's state is named in the transaction that reads it.

**Test.** `TestRouteIsStaleUntilTheFreshViewIsApplied`.

**Cost and limits.** None known.
