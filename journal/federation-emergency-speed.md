# The speed of a federation-wide emergency

## Problem

At full size it took 222 s without faults and 475 s under standing failures, against a target of 120 s. [The tables](where-the-time-goes.md#the-second-table) blamed the stage gate,
the postponement of re-signs, and work that grows with the square of the federation. Starved routers also opened relayed sessions until a federation cache refused them.

## What the profiles showed

A quarter of the preset took 157 s, and its routers used the same 37% of the cores as at full size. So the cost was not mainly quadratic: **it was constant per second.**
Each pause was in proportion to the probes, which held every router at about 4% of a core whatever the size. With 60 signing routers on a host that had lost half of its eight cores,
that left little for the re-signs, and every gate waits for that host. The longer it took, the more it cost. Verifying signatures was 11% of a router.

| Source | Mechanism |
|---|---|
| Pings | A peer's announcement made a router that was behind query its three caches, up to four times a second. While the repository keeps changing, some peer is always ahead. |
| Relayed sessions | Each such query was overdue after 250 ms, on a starved router or at a saturated cache. The router then withdrew its paths from every peer, and opened TLS sessions to the same caches. |
| Views | Reads were paced by the number of probes, but an order publishes and stages its keys before any probe exists. Each member also published a second time at its switch, for the next standby. |
| Reports | Each pass over the probes was a report for three caches, and a summary of up to 1,536 answers for the leader. Both federation caches and the leader were saturated. |

**A wrong guess: the postponement.** The quarter's re-sign times of 74, 106 and 144 s looked like multiples of its 30 s. With its timeout raised to what 3,600 keys give, a lab of 144 signers
still re-signed within 10 s of the switch: a route is released by the upstream re-sign that it waits for, not by the timer. It is unchanged, and the quarter now re-signs in 7 s.

## Why failures doubled it

The benchmark's failures last until 220 s, and an emergency's drain must wait for the routers that have just failed. The 278 members outside the large island were done within 100 s.
All but ten of the other 1,287 finished between 360 and 475 s, in three groups about 40 s apart.

The groups fit the limits of a cache's summary. It listed at most 1,024 answers that ask for another probe round, which a restarted router gives for every key, and 256 answers of zero behind the 256th key
that a router still used. One such router hid its other answers, so 3,134 keys finished in three or more turns, each of which took the overloaded report path tens of seconds.
`TestSummariesOpenTheSameGatesAsWholeReports` shows the gates that stayed closed. **That this was the cause of the groups is inferred,** since that run recorded no blocking routers.
The 140 s from the end of the failures to the first group are as long as the drain without faults was, and were not traced further.

## Changes and their own gains

"Lab" is the routers' CPU seconds in `bench timeline --jobs order` at `--scale 0.08` on 32 idle cores, with that change alone removed from b07f6103, in turn. With all of them it was 125, 122, 101 (8.1, 7.7, 6.2 s),
and before them 200, 144, 136 (12.6, 9.0, 8.7 s). That lab is not overloaded, and has 288 signers. "Router" is `BenchmarkFederationEmergency`, in CPU ms and allocated MB for one router with 3,600 signers,
on a loaded machine beside its parent. Its caches follow a script, so it shows no change of their pacing.

| Change | Own gain | Price |
|---|---|---|
| After a burst of four, a router pings its caches every 3 s. After eight, it announces news every 1.5 s. | Lab without it: 145, 140, 131. Router: none, since its caches are never behind. | During sustained changes, a silent loss of the caches is noticed up to 4.5 s later. |
| After a slow answer a cache is overdue only after twice that time, at most 3 s. The effect halves every 10 s. | **None shown.** Lab without it: 105, 121, 97, and no relayed session in either. | A loss within half a minute of a slow answer is noticed up to 3 s later. |
| The pauses between passes, and between a cache's exchanges, grow with the square of the probes: to 2 s and 1 s. | Lab without the first: 150, 128, 132. Router: 2,347, 1,815, 2,256 to 1,959, 1,598, 2,029; 445 to 386 MB | A probe round of 1,300 keys or more takes up to 3 s longer. |
| After four changes in a row, a cache reads one per 0.4 ms for each key: every 3 to 4 s at full size. | **Not measured by itself.** It has no effect below 2,500 keys. | The stage ends up to 4 s later. |
| A summary has every answer of zero, as a varint each, and the check of a closed gate ends at its first blocking router. | `BenchmarkOrderEvidence` with half of the keys drained: 442, 365, 317 ms to 342, 298, 237 | Up to 25 kB for each router at the leader |
| An order publishes the next standby with the revocation, or after two minutes. | **None shown.** Lab without it: 109, 122, 156; its caches 45, 48, 63 against 48, 46, 39 | An emergency within that time must publish and stage its key. |
| A key's first table normalizes 16 powers of its point, not 196. | 102, 90, 91 µs to 68, 62, 64, and 16 kB to 3. Router: 1,959, 1,598, 2,029 to 1,890, 1,470, 1,868; 386 to 339 MB | |
| A cache's sessions share the latest delta, page of records and buffers. | Router: 1,827, 1,474, 1,864 to 1,718, 1,389, 1,677; 339 to 287 MB | |

The first four and the tables together took a quarter of the preset from 157 s to 42 s, in [one run each](where-the-time-goes.md#a-quarter-of-the-preset), of which the second lost less to the hypervisor.
The federation caches' TLS handshakes, which relayed sessions cause, fell from 2.6 to 0.3 CPU s. No run on one machine reproduced that loop, so the first two changes' shares in that are unknown.

## Considered and not built

| Option | Why not |
|---|---|
| Open an order's stage gate when most routers have the key | The others' routes would be pending, and lost if they changed meanwhile. Without the overload, the quarter's gate opened after 15 s. |
| Take a cache for alive while its kernel acknowledges the query | A proxy or a firewall that holds the data acknowledges it too. |
| Tell only the requesting router of a read that it has asked a federation cache for | A held notification could contain an emergency's record, which the cache cannot tell from an order's. |
| One probe for all keys of an order | One key behind a failed router would hold all of them. |

## What is left

- **A minor key's emergency did not change:** 0.16 to 0.20 s and 0.37 to 0.40 leader CPU s before, 0.16 to 0.19 s and 0.34 to 0.38 after, in the same lab. The leader's largest cost is decoding JSON, 23%,
  since it gets each report from three caches. Followers would have to merge reports, and a router would have to work on the changed keys alone.
- A router's profile is now flat: views 20%, verification 14%, garbage collection 13%, scheduling 11%, probes 9%. A quarter of a cache is RSA.
- A probe round passes five pauses, and took 8 s at the quarter.
- Under failures the stage gate waits its whole minute for a hung router, and the drain then waits for the hold and restart timers.
- After a cut-off site had returned, the quarter's last keys took 90 s. A lab of 108 signers took 9 s, so that is no fixed timer. It was not traced.
