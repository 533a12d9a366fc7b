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

## The rules in full (moved from the manual)

A restarted router also dials `passive` peers, until their first session or for `restart_time`, because a peer such as FRR waits for that.
It does so after a reboot too. It skips a peer that has had no session with graceful restart for two restart times, which `idle-peers.v1` records.
It also skips two peers with one host, port and `local_address`, and stops
once another ASN or router ID answers. So give port 0 to a peer that does not listen.

It first learns its peers' routes. It advertises when the connected peers have sent their tables and the others have
had 2 × `connect_retry` to connect (twice that if a session is opening), and at the latest after half of `restart_time`, its own or a connected Pathseal peer's. It does not wait for a peer that is shut down.
A Pathseal peer may be withholding End-of-RIB, so it delays the advertising only until no table has grown for 1 s.
It sends the restarted router up to 2,048 recently changed prefixes first, and the router passes those on first.

End-of-RIB makes peers drop what was not advertised again, so the router sends it later if it must: after up to `restart_time`
for a peer that has no session or a Pathseal peer before its End-of-RIB (but at most a cycle, or half of `restart_time` if that is more), half of it
for another that has itself restarted or has sent no route yet, and up to a cycle while tables keep growing. Pending routes
count as an unfinished table, and so does recursive next-hop resolution. The table of a peer without graceful restart is complete
once no table has grown for 10 s, as is that of another vendor's router that restarted together with this one. Such peers and restarted ones delay only End-of-RIB, not the advertising.
A signing router sends End-of-RIB to another vendor's legacy router at the latest after two cycles less `hold_time` and `restart_time`,
unless that is less than half of `restart_time`.

Pathseal routers that restart together each wait for the others' End-of-RIB. They end that wait with numbered rounds (feature bit `0x1000`, subtype `0x60`, one byte).
A router sends round 1 once its peer has processed every table that depends on no restarted router, and round n+1 once it has passed on what preceded all
its peers' round n. Round 32 counts as End-of-RIB. Beside other vendors' routers, some simultaneous restarts lose routes.

The router sets the Restart State bit until it advertises. A neighbour that restarts after that waits for its table. It gets End-of-RIB
once the other peers' tables are complete. Other vendors' routers send nothing before that, so they get it one at a time, providers
and lateral peers first: the first at the latest half of `restart_time` after its session started, and the others after three quarters.
Those limits end at 2/3 and 3/4 of the wait for sessions, but last at least 1/6 and 1/3 of what remained of it when the session started.

A router keeps a restarted peer's routes until its End-of-RIB. Without one, they go after a period of `restart_time` in which the peer has replaced none of
them. Progress extends the retention to at most two cycles, less the hold time, after the session ended. That limit also ends the first period, if it is at least 1.5 × `restart_time`. If the next session ends too, the routes that
it has not replaced go at once, unless it carried no UPDATE, as after a connection collision.
