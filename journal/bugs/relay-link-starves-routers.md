# Open bug: one relay link starves the routers behind it

A model tester put 31 routers without caches behind one link between two relays. Five to seven turned stale, while others held two streams.

**Cause.** A router opens a relayed session to each federation cache, and a link gives one peer 32 streams.

**Not tried yet.** One session would do while it is current, at the cost of a slower change of caches.

**Test.** `TestKnownIssueRoutersBehindOneRelayLinkTurnStale`.
