# Restarts: which losses are limits of graceful restart

Each open restart issue was run with BIRD 2.0.12 in the router's seat (`--bird`), once with its trigger and once without.

| Issue | BIRD, with the trigger | BIRD, without | Decision |
|---|---|---|---|
| 241 | End-of-RIB preceded 99 and 100 of 100 routes | 12 and 100; Pathseal 0 | A limit |
| 331 | Lost routes after 32.5 s | Lost routes after 29.7 s; Pathseal none | A limit |
| 333 | Lost routes after 7.8 s | None | A limit |
| 260 | None with the script's stall of 1 s; lost the route with 3 s | None | A limit, but BIRD tolerates a longer stall, probably its detection time. Handing BFD to the next process would remove it; that needs a worker that outlives the unit, and was not built. |
| 316 | No session at all with that configuration; without the collector, FRR lost the route after 15 s | | Fixed |
| 332 | None, since BIRD never dials a passive peer | None | Fixed |

The deferral was not simplified to BIRD's single timer, because the second column shows routes that only the present rules keep.

## Passive peers (316, 332)

Both came from dialling a peer that retained nothing. The router now records the passive peers without a recent graceful session, and leaves those out.
The file lists the idle peers, not the others, so that a missing file, as after an upgrade, means that all are dialled.
Delaying the OPEN until the other side's was not tried.
Two live peers on one host, of which one listens on the other's address, can still meet 332; no script shows that.

## End-of-RIB between restarted routers

Each waited for the other's End-of-RIB until `restart_time`. RFC 4724 avoids that by not waiting for a restarted peer, which loses the routes of a chain (bugs 240 and 262).
A quiet period would be one more timer that a slow router defeats. Rounds are exact up to a bound on the path length, need one byte of state per session,
and leave the timeouts as the fallback under constant churn or beside v0.3.0.
