# Open bug: a failover between standard caches restores an unlisted key

A model tester let a router move to a standard cache that had never listed a revoked key, and back to one that had lost the repository. The key was valid again for four cycles.

**Cause.** RTR says neither how old a cache's data is nor why a key is missing. The router sees the same PDUs if the second cache lags and the key is new, where dropping it for good would lose valid routes.
So no fix exists with standard caches as the only source.

**Test.** The script of this name.
