# A joint restart withdraws retained routes

**Partly open.** A model tester found it. Four routers restarted, one of them 25 s late. A router that kept running lost 20 of 20 prefixes for 15 s.

**Cause.** A restarted router advertises its partial table after 10 to 20 s. A provisional route replaces the retained one, and is then withdrawn.

**Fix.** The withdrawal came from a peer that had selected the restarted router's own retained route, which no longer existed. A retained route now does not displace the selected peer's route by path length
or a later step, until it is announced again. It still wins by local preference, signedness or export class, and when that peer withdraws. A best external route in place of the withdrawal would also pass the script
`joint-restart-beside-unsigned-border-loses-routes`, but the two routers would then forward to each other. `TestRetainedRouteWinsByPathLengthOnlyOnceItIsAnnouncedAgain` is the test.
**Cost.** If a path gets longer during another peer's restart, the router moves to that peer only at its return.

**Still open.** If the provisional route is [really withdrawn](../../knownissues/scripts/withdrawal-in-joint-restart-drops-retained-route), the retained one that it replaced is gone too. The receiver would have to keep both, which needs a mark on provisional routes.

**Reverted fix.** A retaining Pathseal peer got routes only once the table was complete, or after `restart_time`. Some peer is always down, so most restarts then
[withheld every change](restarted-router-withholds-changes.md) for two minutes. Releasing the table at a change does not help: the router withdraws only what it has advertised.

| Other option | Why not |
|---|---|
| Hold withdrawals back until End-of-RIB | A withdrawal may stem from a revocation upstream, which the router cannot tell. |
| Delay every peer that has sent End-of-RIB | A restarted peer sends it early, and then waits for this router's table. |
| Wait only for the peers that had a session before the restart | Not tried. It needs a stored list, and still withholds changes if one of them stays down. |
