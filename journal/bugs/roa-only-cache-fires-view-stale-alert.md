# Bug 349: `PathsealViewStale` fired for a healthy legacy router

A model tester found it with a cache that serves only ROAs; 8d20c4c shows it too. `health` had no alarm, but `view_fresh` was 0.

**Cause.** The metric and the alarm had different conditions for whether a view is expected.

**Fix.** Both use `expectsView`.

**Test.** `TestLegacyRouterBehindAROAOnlyCacheExportsNoStaleView`, and the tester's script.

**Cost.** Such a router no longer exports the three view gauges.
