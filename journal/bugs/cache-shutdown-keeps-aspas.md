# A cache's data outlasted its Cache Shutdown

A model tester found it. After that Error Report, the source's ASPAs and ROAs rejected routes until the Expire Interval ended.

**Cause.** The router treated every error alike.

**Fix.** It drops a ROA-only source's data at once. A view from that cache ends like one from a removed cache, which leaves time to select another or to turn BGPsec off without losing routes.

**Test.** `TestOnlyCacheShutdownFlushesAROASource` and `TestCacheShutdownEndsTheViewLikeARemoval` fail without the fix.

**Cost.** None.
