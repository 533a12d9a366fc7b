# Bug 28: a restart or reload selects the standard cache

Found by a model tester. The effect was that of bug 27.

**Cause.** Without a view, or with that of a removed cache, any standard cache was allowed.

**Fix.** A configured Pathseal cache gets nine tenths of the wait for the first view. After a reload the attested view stays until it is about to end.

**Test.** `TestRestartedRouterWaitsForAttestedView`, `TestReloadKeepsFreshAttestedView`.

**Cost and limits.** With its Pathseal caches down, such a router starts up to 9 s later.
