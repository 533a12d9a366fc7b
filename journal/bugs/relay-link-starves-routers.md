# One relay link starved the routers behind it

A model tester put 31 routers without caches behind one link between two relays. Five to seven turned stale, while others held two streams.

**Cause.** A router opens a relayed session to each federation cache, and a link gave one peer 32 streams.

**Fix.** Each side announces a limit of 1,024 streams in a new message, which earlier releases ignore. One peer still gets half, so a link serves 256 routers with two caches each.
One session per router would only have doubled the 16, and would slow a change of caches.

**Cost.** A peer can make a router buffer 288 MiB instead of 18, and hold as many more connections to a cache. The rate of new streams is unchanged.

**Tests.** `TestRoutersBehindOneRelayLinkStayFresh`, which was the expected failure, and `TestRaisedLimitAppliesOnceThePeerHasIt`.
