# A reset at some of a router's caches counted as a kill

Found by a model review of [the rule that tells a reset from a kill](../drain-scope.md#a-late-report-of-a-reset-ended-a-drain). A paused router lost its connections to its peer
and to the federation's caches, and kept that to its own cache. An emergency ended as `complete`, and the router lost 20 of 20 routes in 3 of 3 runs.

**Cause.** Only the caches that had forwarded the latest report counted as connected. An idle cache forwards a heartbeat up to a poll interval late, while a cache that
loses the session forwards it at once. So that cache was the only one that counted. The model has one cache for each router, and could not show this.

**Fix.** A cache counts until two reports have arrived and it has forwarded neither. The end of its session counts even if it lacks the latest report.
The router lost no route in 3 of 3 runs, and an emergency after a kill still took 1.3 s.

**Cost.** A failed cache hides a kill for up to two heartbeats instead of one. Forwarding each heartbeat at once was rejected: it multiplies the leader's requests, and only narrows the window.

**Tests.** [The script](../../knownissues/scripts/reset-at-some-caches-ends-drain) and `TestCacheThatHasNotForwardedTheLatestHeartbeatKeepsItsRouterAwaited`.
