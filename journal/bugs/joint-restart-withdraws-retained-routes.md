# A joint restart withdraws retained routes

**Partly open.** A model tester found it. Four routers restarted, one of them 25 s late. A router that kept running lost 20 of 20 prefixes for 15 s.

**Cause.** A restarted router advertises its partial table after 10 to 20 s. A provisional route replaces the retained one, and is then withdrawn.

**State.** Its script passes (12 of 12 runs), because a signing iBGP peer sends a best external route instead of that withdrawal.
With an iBGP peer that does not sign, [the routes are still lost](../../knownissues/scripts/joint-restart-beside-unsigned-border-loses-routes).

**Reverted fix.** A retaining Pathseal peer got routes only once the table was complete, or after `restart_time`. Some peer is always down, so most restarts then
[withheld every change](restarted-router-withholds-changes.md) for two minutes. Releasing the table at a change does not help: the router withdraws only what it has advertised.

| Other option | Why not |
|---|---|
| Hold withdrawals back until End-of-RIB | A withdrawal may stem from a revocation upstream, which the router cannot tell. |
| Delay every peer that has sent End-of-RIB | A restarted peer sends it early, and then waits for this router's table. |
| Wait only for the peers that had a session before the restart | Not tried. It needs a stored list, and still withholds changes if one of them stays down. |
