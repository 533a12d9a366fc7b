# A paused peer exposed provisional routes

A model tester restarted a router, and paused its signing upstream for 3 s during the table. The router advertised a legacy upstream's unsigned routes, and a receiver with `require_bgpsec` lost up to 20,000 of 20,000.

**Cause.** A Pathseal peer may withhold End-of-RIB long after its last route, so the router advertised after any second without growth.

**Fix.** That applies only to a peer that says so: in its OPEN, or by a round. A router that learns of its restart only from a peer sends round 0. Any other peer gets a minute, as a standard one does.

**Cost.** v0.4.0 says it only by a round, so it [still gets a second](restarted-v040-peer-delays-advertising.md).

**Tests.** `TestRestartedRouterAwaitsTheTableOfAPathsealPeerUnlessThatWithholdsEndOfRIB`, and the script of this name.
