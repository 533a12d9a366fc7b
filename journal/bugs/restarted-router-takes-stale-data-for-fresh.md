# A restarted router takes a stale cache's data for fresh

A model tester suspected it, and a script confirmed it. A router behind a stale cache's standard listener was down during a revocation, and then showed a fresh view.
Of two routers at one address that had both disconnected, only the first got the withdrawal.

**Cause.** The cache [remembers the keys of a standard router](stale-cache-hides-revocation-from-standard-routers.md) by its address, in one entry. It cannot tell a reconnection from a restart.

**Fix.** The router confirms a first response that may be such a withdrawal with a Serial Query, which a stale cache refuses. The cache keeps an entry for each ended session, and a new session takes the oldest.

**Test.** `TestRestartedClientDoesNotTakeAStaleWithdrawalForFreshData`, `TestClientAdoptsFirstDataWithAShortExpireIntervalOnceConfirmed` and `TestStaleServerWithdrawsAKeyOnceFromEachRouterAtOneAddress`.

**Cost.** One round trip for the first keys from another implementation with equal Refresh and Retry Intervals. RTR names no router, so one that reconnects twice before its neighbour at the same address reconnects once still takes that neighbour's entry.
