# A joint restart withdrew retained routes

A model tester found it. Four routers restarted, one of them 25 s late. A router that kept running lost 20 of 20 prefixes for 15 s.
A router that restarted with an empty data directory made its peers drop all of its routes.

**Cause.** A restarted router advertised its partial table after 10 to 20 s. A provisional route replaced the retained one, and was then withdrawn. Without its data directory, a router took the start for a first one.

**Fix.** A router sets `FeatureRetainsRoutes` in its OPEN if it has the peer's routes, none of them invalid, can keep them for two restart times, and is in no deferral of its own.
Such a peer gets routes only when the table is complete, after `restart_time`, or once [the retained routes need replacements](restarted-router-withholds-unsigned-routes.md).

With an empty data directory, own routes in the kernel's table prove a restart. A router without `kernel_table` has no forwarding state to lose, so it sets the Forwarding State bit,
and defers only the sessions with that feature or with a restarted Pathseal peer. A real first start waits for nothing.

| Other option | Why not |
|---|---|
| Hold withdrawals back until End-of-RIB | A withdrawal may stem from a revocation upstream, which the router cannot tell. |
| Delay every peer that has sent End-of-RIB | A restarted peer sends it early, and then waits for this router's table. |
| A marker outside the data directory | It needs a writable path, and a name that tells routers on one host apart. |

**Test.** `TestPeerThatRetainsRoutesGetsOnlyTheCompleteTable` fails without the fix.

**Cost.** A feature bit. While one of its peers is missing, a restarted router sends changes to retaining peers after up to `restart_time`, instead of 10 to 20 s.
Other vendors' routers and earlier releases do not set the bit, and are treated as before.
