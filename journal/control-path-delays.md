# Fixed delays on the control path

## Problem

Rolling a key without routes takes 1.0 s and 17 CPU seconds on 1,700 routers. Once packed signatures remove most of
the storm, that path is the bottleneck. This is an inventory of its timers, with one change tried.

## Measurement

40 signing routers in 20 networks, 88 processes, push on, default cycle. `rollover start --wait --json` on routers
without dependent routes. The 32-core host also ran other labs (load 14 to 21), so differences below 30 ms mean nothing.
Medians of ten rollovers, in ms:

| Spacing | Stage | Switch | First wave | Second wave and revocation | Purge | Total | Command |
|---|---|---|---|---|---|---|---|
| 3 s | 13 | 7 | 22 | 46 | 22 | 104 | 130 |
| none | 9 | 6 | 19 | 32 | 910 | 976 | 999 |

## Timers

| Where | Timer | Cost |
|---|---|---|
| Cache: repository reads | A burst of 4, then one per second, also for reads that the long-poll triggers. A rollover causes two. | Measured: 0.9 s per rollover once publications exceed one per second. It also bounds the caches' CPU time. |
| Cache: report and probe exchanges | 4 ms × (1 + probes) after each, at most 1 s | By its formula: up to 8 ms twice per wave for one rollover, 204 ms with 50 |
| Router: reports over RTR | 1 ms per answer after each, at most 0.5 s | By its formula: 1 ms per wave, 50 ms with 50 rollovers |
| Router: changed route counts | Every second; a changed verdict goes at once | None: no gate waits for a count |
| CA: gate long-poll | 0.5 s, but it returns when a gate opens. A changed gate list cancels it, which closes its HTTP/1.1 connection. | One TLS handshake per cancellation; not measured |
| CA: a closed gate without holdouts | Next query after 0.1 cycle | Only with silent or non-reporting routers |
| Without push | Probes every 0.1 cycle, views every cycle | By design |

With spaced rollovers, the timers account for at most 34 of the 104 ms. The rest is work: disk writes at the CA and
in Raft, RSA signatures, and two view changes and two waves at every cache and router.

## Tried

A token bucket with a burst of four in place of the cache's fixed pause, so that the two waves of one drain never
wait. Median totals of nine rollovers, alternating: 105, 114 and 102 ms before; 132, 89 and 175 ms after. No gain
could be shown, and it sends more requests per cache, so it was not kept.

## Next

The read limit is the only timer that showed. A shorter interval for reads that follow a real change would remove it,
and must be measured against the caches' CPU time on the full federation.
