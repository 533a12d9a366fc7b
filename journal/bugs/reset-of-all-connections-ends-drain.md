# Open bug: a reset of all connections ends a drain

A model tester reset a running router's connections to its peer and its caches for 3 s. An emergency ended as `complete`, and the router lost the 20 routes that it retained. The script showed it in 4 of 5 runs.

**Cause.** The leader sees the same closed connections as after a kill.

**Not tried yet.** Waiting for the restart time would keep a stolen key valid for two minutes after every kill of a leaf router. The result could at least be `unconfirmed`.

**Test.** `TestKnownIssueRouterWhoseConnectionsAreResetLeavesItsIsland`.
