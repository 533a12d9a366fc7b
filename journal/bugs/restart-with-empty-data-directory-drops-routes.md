# A restart with an empty data directory lost all routes

A model tester found it. The router's peers dropped its retained routes when the new session opened.

**Cause.** Without its data directory, a router took the start for a first one.

**Fix.** A router sets `FeatureRetainsRoutes` in its OPEN if it has the peer's routes, can keep them for two restart times, and is in no deferral of its own.
With an empty data directory, own routes in the kernel's table prove a restart. A router without `kernel_table` has no forwarding state to lose, so it sets the Forwarding State bit,
and defers only the sessions with that feature or with a restarted Pathseal peer. A real first start waits for nothing.
A marker outside the data directory would need a writable path, and a name that tells routers on one host apart.

**Test.** `TestPeerThatRetainsRoutesGetsEndOfRIBOnlyAfterTheCompleteTable`.

**Cost.** A feature bit. Other vendors' routers and earlier releases do not set it, and are treated as before.
