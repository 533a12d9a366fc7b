# Peers with standard caches missed an order's deadline

A model tester stopped a signer's CA, and gave the signer and its peer only standard caches that missed the revocation. A third router lost 20 of 20 routes at the deadline.

**Cause.** Only a Pathseal cache has the deadline, and a router named to its peer only the expiring keys of its own view.

**Fix.** It also names those that its [cache tunnel](../cache-tunnel.md) shows, and keeps naming one that has been revoked until its standard cache lacks it.
The peer then sends its routes unsigned on that session. The tunnel still adds and removes no key.

**Tests.** The script of this name, and `TestTunnelNamesAnExpiringKeyUntilTheStandardCacheLacksIt`.

**Still open.** If the peer has no tunnel either, neither router has a path to the repository. The first router with one could name the keys that its peer's routes use; that is not built.
