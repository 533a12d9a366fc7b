# Repeated restarts evaded `max_prefixes`

A model tester found it. A peer that announced 100 new prefixes in each of ten sessions had 1,000 in use, with a limit of 100.
The fix of [second-restart-drops-retained-routes](second-restart-drops-retained-routes.md) had caused it.

**Cause.** Each further restart kept the earlier routes, and retained routes do not count.

**Fix.** The earlier routes stay only if all of the routes together are within the limit.

**Test.** `TestRepeatedRestartsAccumulateNoRoutesBeyondThePrefixLimit` fails without the fix.

**Cost.** None.
