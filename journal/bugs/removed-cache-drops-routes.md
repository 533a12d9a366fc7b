# Bug 97: an emptying view drops every signed route

Found by a model tester. All routes were withdrawn and announced again unsigned.

**Cause.** Only the end of a stale standard view was foreseen.

**Fix.** A removed cache's view carries its deadline, at least half a cycle ahead. BGPsec is turned off in the last quarter of a view's lifetime, even if it is fresh.

**Test.** `TestEndOfFreshViewIsForeseen`.

**Cost and limits.** A removed cache's stale data lasts half a cycle longer.
