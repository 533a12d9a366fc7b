# Router speed: the storm and ingest

The machine is a virtual 32-core EPYC (Zen 5, IFMA) on a shared host. Even when it is idle,
`crypto/ecdsa` takes anything from 47 to 112 µs a verification, so compare seconds, not ratios.
[baseline.md](baseline.md) has the starting point.

## Each change by itself

`bench storm --prefixes 95000`, seeds 101 to 103, the commits in turn, nothing else running. Each row adds
to the one above. The first two needed a one-line fix to the benchmark's calibration.

| Commit | Change | Re-sign s | CPU s | p99 ms |
|---|---|---|---|---|
| 6ce60fb | Batch P-256 | 1.54, 1.68, 1.52 | 36.8, 38.3, 37.2 | 226, 204, 259 |
| fbc8d03 | SHA-256 sixteen at a time | 1.24, 1.63, 1.46 | 30.6, 36.3, 35.8 | 161, 208, 239 |
| 8fc3d98 | Re-signs on background threads, niceness 10, window 4 | 1.41, 1.62, 2.03 | 37.6, 40.7, 44.1 | 214, 171, 152 |
| 32cd2e3 | Stacks in place of `sync.Pool` | 0.96, 1.05, 1.29 | 23.9, 25.6, 26.2 | 135, 325, 134 |
| 7f714c2 | 200 µs time slices, niceness 3, window 2 | 1.17, 1.14, 1.13 | 28.2, 27.7, 26.9 | 24, 27, 32 |
| 1738c9d | 48 MiB of tables, smaller attributes, no splitting of batches | 0.96, 1.10, 0.92 | 23.9, 26.8, 22.9 | 24, 31, 46 |

## The collector emptied the pools

With the tables outside the Go heap, the heap is almost only scratch memory. `sync.Pool` keeps it per
processor and drops it at collections, so a goroutine that moved to another processor allocated a megabyte,
which started the next collection. The runtime was 30% of the profile, and 12% afterwards.

## Delay of ordinary updates

The first design only limited the re-signs in flight. An update still waited for a batch in the sender, for
two in the receiver, and for a processor at every wake-up. Smaller batches helped but did not reach the
target (single runs, 190,000 prefixes, a Zen 3 machine without IFMA whose host was busy):

| Batch, window | p99 ms |
|---|---|
| 512, 2 | 511 |
| 256, 2 | 197 |
| 512, 1 | 185 |
| 128, 2 | 117 |

So re-signs moved to background threads, with a number per update to keep the order per prefix. That alone
gained little, as the first table shows. The wrong guess was that a lower priority is always better: the tail
grew with it, probably because a descheduled background thread can hold a lock of the runtime or delay a
stop-the-world phase. What worked was a short time slice for the other threads, which makes Linux 6.12
preempt on wake-up. Single runs at 190,000 prefixes, with the lab given priority over other load:

| Background threads | Foreground slice | Window | p99 ms |
|---|---|---|---|
| `SCHED_IDLE`, `GOGC=800` | 200 µs | 4 | 242 |
| Niceness 10 | default | 4 | 62 |
| Niceness 10 | 200 µs | 4 | 56 |
| Niceness 10 | 200 µs | 2 | 17; 167 with `GOGC=800` |
| Niceness 5 | 200 µs | 4 | 38 |
| Niceness 3 (kept) | 200 µs | 2 | 18 |
| Niceness 0 | 200 µs | 2 | 21, 23 |
| Niceness 3, batches of 1,024 | 200 µs | 2 | 52 |
| Niceness 3, 256 MiB of tables | 200 µs | 2 | 58 |

Niceness 0 is as good here. 3 is kept for older kernels, which ignore the slice; none was measured. The
short slices and window cost about 9% more CPU time. An earlier sweep was worthless: it gave the routers
priority but not the benchmark's own sender and observer.

## Ingest

Signed, 950,000 routes, single runs on the loaded machine:

| State | Seconds | CPU s | Bytes per route |
|---|---|---|---|
| 256 MiB of tables, 92-byte attribute records | 11 to 19 | 23.6 to 25.1 | 661 to 716 |
| 48 MiB, headers interned apart, 6-byte hops | 11.3 | 23.9 | 513 |
| 32 KiB tables outside the heap | 10.3 | 21.1 | 491 |
| Lost: the same with tables in shared huge pages | 10.0 | 21.2 | 497 |
| Lost: the same on one goroutine | 17.4 | 17.1 | 480 |
| Whole batches in the background, not split among goroutines | 5.3, 5.9 | 19.1, 19.3 | 507, 522 |
| No stored hash or origin; replaced tables unmapped at once | 6.0, 7.0 | 20.1, 20.5 | 491, 491 |

The smaller budget cost nothing measurable: `bench crypto` verified in 2,412, 2,444 and 2,486 ns with 48, 64
and 256 MiB. Wider tables save additions and lose as much to cache and TLB misses.

Unsigned ingest spent 30% in the prefix hash table. Loading the slots of 64 prefixes before using them took
it from 0.84, 0.83, 0.88 and 0.83 CPU seconds to 0.74, 0.65, 0.76 and 0.71, timed in turn. On an idle Zen 3
machine the median of nine runs went from 0.59 to 0.48. Before this change one of three runs missed half of
BIRD's CPU time (0.59, 0.41, 0.48).

## What is left

A full storm makes about 42 million verifications and 13 million signatures. At the speed of `bench crypto`
that is about 110 CPU seconds, and the multiplications alone would be under 25. The measured figure is about 230:

| Share of the profile | Storm | Signed ingest |
|---|---|---|
| P-256 | 40% | 63% |
| Kernel, mostly wake-ups in the storm and page faults in ingest | 24% | 12% |
| Go runtime | 12% | 6% |
| Router, tables and codecs | 13% | 13% |
| SHA-256 | 4% | 4% |

No call path into the kernel has more than 4% of the profile: socket writes lead, then reads and futexes, many of them
for the churn. Not tried: sending an ordinary update from the goroutine that committed it, and sorting a
batch by key.
