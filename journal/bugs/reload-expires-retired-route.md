# Bug 68: a reload drops a route under a retired key

A model tester found it. After an import policy reload or `peer drain`, the route went within a second and not 1.5 cycles after the revocation.

**Cause.** A revalidation found the key missing and stored the route as its own invalid successor. The table compared the two after the import policy, so it took the local
change for a changed route and expired the usable one. The predecessor of a pending re-sign went the same way, also on a change of ROAs.

**Fix.** A usable route that lacks only retired keys stays unsigned through a revalidation, with the new policy's result. A predecessor is outdated only if the
received attributes differ. Skipping such routes in a reload was rejected: a new filter or a drain would not apply to them.

**Tests.** `TestImportReloadKeepsRoutesUnderARetiredKey` and `TestImportReloadKeepsThePredecessorOfAPendingResign`.

**Cost.** A predecessor keeps the earlier policy's attributes until it is replaced, unless the new policy rejects its successor.
