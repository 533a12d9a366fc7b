# A router that reconnects to a stale cache misses a revocation

A model tester found it. A standard router's connection ended between No Data Available and its first Reset Query, and the cache then refused every Reset Query.

**Cause.** The cache stored the router's keys under its address only at a Reset Query.

**Fix.** It also stores them when a session ends whose last query was refused. Storing them at the refusal would give stale data to
other connections from that address while the router is still connected.

**Test.** `TestStaleServerWithdrawsAKeyAfterAReconnectionBeforeTheFirstResetQuery`.

**Cost.** If only the router has noticed the end of the connection, the withdrawal waits until the cache does.
