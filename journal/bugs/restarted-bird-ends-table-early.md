# A BIRD that restarted together with the router ended its table early

Bug 327. A model tester's seeded restart chain showed it on every build. The router passed on BIRD's empty table, and routes were withdrawn downstream.

**Cause.** If both sides set the Restart State bit, BIRD 2.0 sends End-of-RIB at once. Its trace shows that before its other session was established.

**Fix.** The table of such a standard peer counts as complete only once no table has grown for 10 s, like that of a peer without graceful restart.

**Test.** `TestRestartedRouterWaitsForRoutesAfterTheEndOfRIBOfARestartedStandardPeer`.

**Cost.** End-of-RIB comes 10 s later in this case. Routes that BIRD learns still later are withdrawn meanwhile, because nothing announces them.
