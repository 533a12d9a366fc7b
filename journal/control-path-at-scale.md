# The control path when every key rolls

## Problem

With `norrland --all-signing` on 16 hosts, all 1,700 keys took 156 s and an emergency meanwhile 113 s.
In the `storm` preset, an emergency's phases after the drain were slower than under v0.2.0.

## Runs

`bench emergency` on the hosts of [figures-scale](figures-scale.md), seed 1. **Each row is one run**, on the seed that was profiled, and
on three different sets of virtual machines. Every audit passed. The builds also gained other changes to packed ingress and egress,
which explain the worst key and an unknown part of the rest. The budget did not allow each change to be measured alone.

| Lab | Build | Worst, s | Minor, s | All keys, s | Meanwhile, s | CPU s for all keys: routers, caches, replicas, CAs |
|---|---|---|---|---|---|---|
| All signing, fresh | cebf3c6, as published | 3.5 to 6.2 | 0.9 | 156 | 113 | |
| | A, while profiled | 5.2 | 1.2 | 145.6 | 24.9 | 8,986, 1,541, 452, 328 |
| | B | 3.6 | 1.3 | 69.9 | 19.7 | 3,968, 721, 264, 216 |
| | C | 4.8 | 1.4 | 62.8 | 11.8 | 3,626, 660, 230, 189 |
| `norrland`, fresh | cebf3c6, as published | 2.3, 2.7 | 1.3, 1.1 | 12.0, 14.4 | 4.7, 7.3 | |
| | A, while profiled | 2.6 | 1.1 | 13.1 | 3.7 | 366, 91, 39, 33 |
| | B | 1.6 | 0.9 | 7.6 | 2.3 | 238, 60, 28, 27 |
| `norrland`, aged | cebf3c6, as published | 3.1 to 3.3 | 1.3 to 2.2 | 16.0 | 4.8 | |
| | C | 2.3 | 1.0 | 11.7 | 2.9 | 384, 74, 40, 32 |

The targets of 60 s, of 10 s and 2 s on aged tables, and of twice an emergency's time alone are all **missed**.
The minor key of the all-signing lab is slower than its one published run. The cause was not isolated.

## Build A: the leader, probes and Raft

The first profile showed a collapse. The leader spent 25 of 40 CPU seconds under the lock of the reports, and 7 s on TLS handshakes,
probably for hedged and cancelled queries. One sampled host was 70% idle for 25 s while the emergency waited.

| Share before | Cause | Change | Share after |
|---|---|---|---|
| 46% of a core at the leader | Each gate searched every router's report. | An array of answers for each probe. Scheduled long-polls last up to 3 s. | 9% |
| 14% of a core at the leader | Decoding 16 bytes for each router and probe | About one byte, by index in a list that both sides have. Probes travel as differences. | 5% |
| 17% of a router | The fallback visited each retiring key of each peer after each view. | One pass per 20 ms for each key, unless the peer has rejected routes | 1% |
| 4% of a router | An emergency scanned the whole table. | It scans the scope of that network's keys. | Under 1% |
| 10% of a router | An emergency shortened the pause of the pass over all probes. | Emergencies have their own pass. | 9% |

A second tracker for emergencies was rejected. A key can move between the two, and its second wave would then be
quiescent since a later time than the answer that the leader has counted.

Each queue between replicas carried one batch per round trip, with one confirmed read in flight. A rollover's record, ledger entries and publication
therefore waited for each other. Now four batches and eight reads overlap, and the receiver restores the order of appends.
These runs are in turn: the `storm` preset with 2,000 prefixes, seed 7, on five two-core hosts 20 to 40 ms apart. With one probe, only the Raft change matters.

| Build | Worst, s | Minor, s | All 23 keys, s | Meanwhile, s |
|---|---|---|---|---|
| v0.2.0 | 0.99, 1.03, 0.89 | 1.10, 1.17, 0.80 | 3.08, 3.11, 2.37 | 2.03, 2.52, 1.36 |
| Before | 1.45, 1.39, 1.59 | 1.19, 1.43, 1.87 | 2.66, 2.87, 3.34 | 1.88, 1.13, 1.55 |
| A | 0.66, 0.97, 0.68 | 0.68, 0.92, 0.65 | 1.86, 2.49, 2.68 | 1.35, 1.15, 1.24 |

## Build B: fewer views and fewer re-signs

The guess that the leader explained the 156 s was wrong. After A the hosts were saturated, and only about a fifth of their time was re-signing.
Keys drained a few at a time, so every cache and router processed a new view of all keys each second, which slowed the drains in turn.

- A cache spaces its pushed reads by 5 ms for each draining key, up to 8 s. An emergency's stage and purge gates end that wait, and a router's request bypasses it.
  The price is that any other publication, such as a revocation by the federation, can arrive that much later. Incremental views would avoid it, but were not built.
- The postponement ended after a second without re-signs, so an emergency's pause ended it everywhere. It now outlasts the pause, and its timeout grows by 10 ms for each key.
- A router's pause between passes grows to 1.8 s at 1,700 probes. The leader checks scheduled gates every 20 ms, where it had spent 23% of a core.

The fix of [bug 453](bugs/postponement-drops-resigned-routes.md) later removed that extension of the postponement. Builds B and C were measured with it.

## Build C: waits behind the storm

In B, one router reported the emergency's revocation 13 s late. Each view waited up to three times for the backlog of each peer in turn; it now waits once, for all together.
Each newly probed key also took its own transaction. Together they cut the emergency from 19.7 s to 11.8 s.

## What remains

C used 4,700 CPU seconds, which is 37 s on 128 cores; the hosts are unevenly loaded. In B, a saturated host spent 23% on verification, commits and dequeues,
10% on garbage collection and 14% in Go's scheduler and monitor. The emergency starts while 420 CAs publish and 420 caches validate that, on the same cores.
Not tried: fewer threads for each router of a lab, and keeping other re-signs paused until the purge. Both would help only where routers share processors.

## Ageing

Ageing took 240 s. Over a minute of that installs the policies and originates prefixes one by one, which is mostly CPU time.

| Change | Own gain |
|---|---|
| A changed prefix list revalidates only the prefixes under the entries that differ. | None shown on `norrland`, where a round still took 11 s. `small` with 100,000 prefixes: 11.8 s to 10.1 s, one run. |
| A round ends when no router has signed for 0.5 s. It used to wait for the timer of best external routes, and polled every 2 s. | 11 s to 6 s for a round; 173 s and 177 s in all |

On that `small` lab, the stored signatures were 61,478 without either change, 60,088 with the first and 60,714 with both.
`norrland` had 77.7 million on 444,730 sets, with no earlier count to compare.
