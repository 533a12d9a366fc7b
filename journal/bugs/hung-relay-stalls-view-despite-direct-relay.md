# A hung relay stalled a view despite a direct one

A model tester paused the router through which nine of a relayed router's ten paths led. A revocation arrived after 44.5 s instead of 0.2 s.

**Cause.** The router tried its links in turn, whatever their paths shared, and doubled its timeout each time.

**Fix.** Every other attempt prefers a path that shares no router with the previous one. The others still go in turn, so every path is tried.
Ranking all attempts by their routers' failures was rejected: two broken paths that each share a router with a working one would alternate for ever.

**Cost.** Trying every path can take twice as many attempts.

**Test.** `TestThirdAttemptAvoidsTheRouterThatAllFailedPathsShare`.
