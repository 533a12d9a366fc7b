# Fixed delays on the control path

## Problem

Rolling a key without routes takes 1.0 s and 17 CPU seconds on 1,700 routers. Once packed signatures remove most of
the storm, that path is the bottleneck. The first sections are an inventory of its timers before the
changes under [Profiles and changes](#profiles-and-changes).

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

## Profiles and changes

### Method

One 32-core host that other labs shared, at a load average of 75 to 270. The same code varied by up to 80% in CPU time,
so only large differences mean anything. The kernel had no `netem` and no instruction counters: **nothing here was
measured with distance between sites.** The lab has 277 signing routers in 64 networks, 256 prefixes and direct links.
"All keys" starts 276 scheduled rollovers, and an emergency on the last router one second later. The six builds ran in turn, three times.

| Build | All keys, s | Emergency meanwhile, s | Fifth of five emergencies in a row, s | CPU s for all keys: routers | caches | replicas | CAs |
|---|---|---|---|---|---|---|---|
| A: before | 9.1, 8.1, 10.0 | 6.0, 4.0, 5.7 | 1.01, 1.01, 0.99 | 64, 61, 65 | 18, 18, 19 | 19, 17, 20 | 21, 20, 21 |
| B: A + key difference | 10.9, 10.8, 7.9 | 5.7, 6.0, 4.8 | 1.01, 1.06, 1.01 | 76, 66, 59 | 23, 21, 17 | 23, 19, 19 | 25, 22, 20 |
| C: B + expedited emergencies | 7.8, 8.2, 6.8 | 4.2, 4.1, 3.0 | 0.37, 0.38, 0.27 | 66, 66, 59 | 18, 19, 16 | 16, 16, 16 | 19, 19, 18 |
| D: C on a later main | 10.1, 11.4, 7.7 | 4.6, 5.3, 3.9 | 0.38, 0.34, 0.31 | 68, 75, 75 | 20, 23, 22 | 18, 19, 19 | 20, 22, 22 |
| E: D + one CPU change for each role | 14.8, 8.2, 6.5 | 8.1, 3.8, 2.5 | 0.47, 0.19, 0.19 | 86, 61, 48 | 31, 21, 16 | 21, 17, 14 | 22, 16, 14 |
| F: E + kept connections | 8.5, 5.4, 6.6 | 3.8, 2.0, 2.3 | 0.38, 0.20, 0.18 | 48, 43, 49 | 18, 14, 18 | 12, 12, 14 | 13, 13, 15 |

`norrland` with 500 prefixes, on the same host. The two runs were half an hour apart, and the first was being profiled.
The audit of the second passed, after 1,194 rollovers.

| | A | F |
|---|---|---|
| A key with few routes, four emergencies: s; CPU s, with the idle load of 3 | 0.51 to 0.57; 11.0 to 11.4 | 0.45 to 0.55; 9.4 to 11.0 |
| All keys: s; CPU s | 26.7; 558 | 14.8; 308 |
| An emergency meanwhile, s | 19.0 | 9.1 |
| All keys by one `rollover start --wait`, s | | 13.2 |

An emergency during all keys still takes 8 to 18 times its time alone on this saturated host. The target is twice.

### Each change

| Change | Share in the profile before | Own gain |
|---|---|---|
| A router applies the difference of two views instead of rebuilding two maps of all keys. | 30% of a router for one rollover, 19% for all keys | Routers' median for one rollover: 2.41 to 1.97 CPU s. None shown for all keys. |
| Emergencies end the pauses of probes, reports and reads. | | B to C |
| A router lets drain signals coalesce for 0.2 ms per probe, and tracks the peaks of large drains only. | 21% to 29% of a router | D to E and F, routers: a third less in four runs of six, 19% less in one and 28% more in one |
| A cache keeps the checked keys of each unchanged publication point. | 20% of a cache for one rollover, 12% for all keys | None shown for one rollover (1.14 to 1.13 CPU s); all keys within the noise |
| A replica reuses compiled gob decoders. | Three quarters of the Raft loop's CPU time | 160, 158, 166 µs to 3.6, 5.7, 6.7 µs for a command |
| A CA reuses its gzip writer. | 11% to 13% of a CA | D to E, CAs; within the noise |
| A superseded gate query keeps its connection. | TLS handshakes: 9% of the replicas, 5% of a CA | E to F, replicas and CAs; within the noise |
| `rollover start` takes several routers. | | Not measured against one process per router |

### Expediting

A cache used to sleep between long-polls, so nothing could reach it during a pause. The leader now holds the request for that
pause, and ends it for a new emergency wave or purge position. Routers and caches shorten their own pause only for a report that can
open an emergency's gate; a router cannot tell the purge position, so any new position counts there. Each shortcut has a token bucket,
because any member can declare emergencies. One that exhausts them returns everyone to the earlier pauses.

Reading faster whenever an emergency's probe had ended was rejected without being built. Until the revocation is published, each such
read changes every router's view for nothing, and a quarantine has no probe. Scheduled rollovers keep the read limit, which batches them.

### What remains

One traced emergency during all keys, with build C, took 3.8 s. The caches had the first wave after 0.2 s, and the second wave and the
purge position after 15 ms. The median router answered in 40 ms, but the slowest, which the lab runs at niceness 15, took 0.55 to 0.8 s
for each of the three steps. The revocation's write took 0.9 s and a cache's confirmed read 0.3 s.

- **Raft latency.** The guess that the disk caused it was wrong, or incomplete: on tmpfs a confirmed read still took 0.32 s at the
  90th percentile. A write waits for a confirmed read and then for its proposal, a rollover makes about seven writes, and each queue between
  replicas carries one batch per round trip. Skipping the read would validate against a state older than the request, so it was not tried.
- **Round trips.** By a count from the code, an emergency needs about 20 between sites if caches and CAs use a remote follower, as most do in
  a lab, and 13 with a replica in their own site.
- **RSA verification** of manifests, CRLs and certificates is a fifth of a cache's CPU time for all keys.
- RSA key generation is not on the path: the CA prepares that key in the background.
