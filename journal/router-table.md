# Router table: candidates, transactions and 500 peers

This replaces the tables and the locking of [router-core.md](router-core.md).

## Problem

With 500 peers, v0.1.0 paused for up to 24 s and took 1,068 MB: each peer had arrays as long as the table, and
table-wide work held one mutex. Its allocator kept a free list per size and returned nothing, so a peer that varied
attribute sizes on 500 prefixes kept 500 MB.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Routes | An 8-byte candidate inline, or a list per prefix | Arrays per peer: selection reads all 500 |
| Lock | One reader-writer lock, with long transactions admitted one at a time | Shards by prefix: they store an UPDATE's attributes once per shard and break packing. Commits of re-signs are about 5% of a storm's profile. |
| Memory | 128 KiB pages of one block size, released when empty, and compacted by a sweep | Handles for every block: a cache miss on each access |
| Keys | Interned per peer, so counts by peer and key need no lookup | A map update for each hop of each route |
| Retained routes | One generation bit, which suffices because RFC 4724 drops stale routes at a second restart | A set per peer |

The price is 4 more bytes a route. Unsigned ingest, three runs in turn on an idle 32-core Zen 3: 0.50, 0.52, 0.49 CPU s
and 55 bytes a route before; 0.55, 0.52, 0.52 s and 60 bytes after, now with policy. The first version took 0.83 s against
0.57. A path for new prefixes, and grouping output by a hash in place of a sort, recovered that; they were not timed apart.

Signed ingest rose from 490 to 513 bytes a route, over its target of 500. Four batches in progress for a standard peer
in place of eight gave 509, and 8 MiB of garbage in place of 24 then 499. Its CPU time was 20.4 s against 18.3 s
(single runs on a heavily loaded machine). The other figures here and in [router-storm.md](router-storm.md) precede these two changes.

`TestMemoryFollowsLiveRoutesWhileAttributeSizesVary` fails on v0.1.0, whose RSS grows by 260 MB.

## 500 peers, step by step

`bench peers`, seed 5. Single runs on 8 cores of a heavily loaded machine, so the pauses are upper bounds.

| Change | Longest pause, ms | RSS, MB |
|---|---|---|
| Candidates, chunks, sets without empty or full blocks | 3,596 | 871 |
| Tokens for large batches, at most 32 large read buffers, export class tested 64 prefixes at a time, lower `GOGC` | 883; 5,122 in a second run | 443; 482 |
| One log of bulk changes for all senders; session starts yield like bulk work | 56 | 421 |
| Separate pools for small and large batches | 198 | 230 |

Two wrong guesses. The queues were blamed for the memory, but a heap profile then showed 19 MB of sets and over 100 MB of pooled
batches: 500 sessions each held one, and each had once served a bulk batch. The long pauses were not long
transactions but 1,500 short ones from starting sessions, queued ahead of the update.

On the idle Zen 3, three runs each:

| Unsigned encoders | First start of all sessions, ms | All peers return, ms | Other events, ms | RSS, MB | All peers return, s |
|---|---|---|---|---|---|
| 32 (seed 202) | 85, 112, 77 | 81, 60, 42 | at most 33 | 284, 283, 285 | 10 to 12 |
| 4 (kept; seed 203) | 30, 75, 44 | 20, 21, 22 | at most 26 | 247, 242, 259 | 17 to 18 |

The first start still missed 50 ms once. In a trace, one transaction of that phase held the lock for 24 ms during a
garbage collection.

## A route lost inside an AS

The audit found 351 prefixes lost for about 14 ms behind cut-off routers. Two borders lost their signatures within one iBGP
delay, each selected the other's signed route, and both withdrew. Delaying the withdrawal would keep outdated signed routes
that can loop. A border now sends its unsigned external route for a few seconds, and the same run lost none.
