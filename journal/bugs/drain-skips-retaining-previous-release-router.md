# A drain skipped a router of v0.3.0 that retained routes

Found by a model review with mixed releases. The only BGPsec session of a v0.3.0 router was reset for 4 s. An emergency ended as `complete`, and that router lost 20 of 20 routes.
In a lab with v0.3.0 throughout, it lost none.

**Cause.** That release reports only established sessions. The leader took a session that it no longer listed for one without routes, so the router left its island and got no probe.

**Fix.** Such a session counts as retained for the 210 s for which the leader remembers it. The router then answers for itself, so one without routes delays nothing.

**Tests.** [The script](../../knownissues/scripts/drain-skips-retaining-previous-release-router) and `TestRouterOfRelease03StaysInTheIslandWhileItMayRetainRoutes`.
