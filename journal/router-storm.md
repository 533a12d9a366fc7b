# The storm: compact re-signs, the window and scheduling

## Problem

Across 16 hosts v0.1.0 took 12 to 14 s for the worst key with 85% of the cores idle. On one machine CPU time was the limit.

## One machine: each change by itself

An idle 32-core Zen 3 without IFMA, three runs each. Rows are comparable only within a table. Every audit passed.

With the cryptography of v0.1.0, at 300,000 prefixes, the redesign gained nothing, because P-256 was almost all of the time:

| Build | Re-sign s | CPU s |
|---|---|---|
| v0.1.0 | 9.45, 9.14, 8.52 | 225, 223, 210 |
| New table, window and parallel batches | 8.97, 8.81, 8.85 | 217, 214, 216 |
| The same with compact re-signs | 9.68, 9.59, 8.71 | 220, 227, 209 |

With hints, the AVX2 backend and the scheduling below, on another seed:

| Build | Re-sign s | CPU s | p99 ms (idle: 5 to 6) |
|---|---|---|---|
| v0.1.0 | 10.11, 9.07, 8.79 | 228, 215, 212 | 20, 15, 15 |
| New | 4.01, 3.68, 3.47 | 90, 85, 83 | 35, 26, 33 |

One mechanism turned off at a time, at 200,000 prefixes:

| Build | Re-sign s | CPU s | p99 ms | RSS GB |
|---|---|---|---|---|
| Complete | 2.17, 2.20, 2.15 | 52, 53, 52 | 32, 33, 30 | 4.8 |
| No hints, and batches of 512 | 3.27, 3.59, 3.50 | 80, 88, 86 | 21, 22, 19 | 4.4 |
| A fixed number of batches in progress | 2.12, 2.19, 2.06 | 53, 55, 51 | 153, 128, 240 | 5.7 |

Hints need batches of thousands of signatures, which cost about 10 ms of p99. That leaves it 21 to 30 ms above idle.

All keys at once, at 100,000 prefixes:

| Build | Re-sign s | CPU s | Re-signs, millions | p99 ms |
|---|---|---|---|---|
| v0.1.0 | 11.10, 8.92, 9.60 | 248, 217, 238 | 4.1, 3.8, 4.3 | 156, 122, 90 |
| No postponement | 4.29, 4.14, 4.33 | 98, 95, 100 | 5.3, 5.2, 5.5 | 93, 63, 64 |
| Complete | 3.22, 2.86, 2.71 | 67, 64, 61 | 2.8, 2.9, 2.9 | 129, 93, 76 |

A faster pipeline coalesces less by accident, so it has to coalesce on purpose.

With IFMA only a heavily loaded machine was available: 55, 50, 50 CPU s against 74, 75, 85 at 300,000 prefixes.

## 16 hosts: the window

Eight IFMA cores each, 20 to 40 ms between four sites, 950,000 prefixes, seed 11, single runs. Traffic crosses user-space
tunnels on the same cores. The benchmark ran on the host with three routers, except in the last row.

| The window shrinks when | Re-sign s | p99 above idle, ms | `lab up` s |
|---|---|---|---|
| v0.1.0: never; fixed size | 12.4 | 8 | 17 |
| the marker's round trip is 8 ms above its minimum (3551792) | 7.5 | 6 | 28 |
| TCP's round trip is 10 ms above its minimum, or the marker's 60 ms (736fc65) | 11.5 | 7 | 38 |
| the same at 25 and 100 ms, and no fewer than 8 batches in progress | 6.7 | 59 | |
| the marker's is 60 ms above | 8.2 | 112 | 27 |
| both are 12 ms above, or the marker's 80 ms; a floor by round-trip time (kept) | 5.1 | 10 | 22 |

The marker's round trip alone takes a busy peer for a full link. TCP's alone seemed the exact signal and was the worst,
probably because delayed ACKs lengthen it most when the window is small. Later runs, while the cluster was slower for both
versions, took 12.6 s against 20.3 s, and with a router killed 15.7 s against 21.7 s (not the same router).

Hints are limited to round trips below 1 ms by calculation: they take a re-sign from about 140 to 210 bytes. They were not timed between sites.

## Distance to the rooflines

Bandwidth: 17.3 million re-signs of about 135 bytes are 2.3 GB, of which 94% is signatures. The slowest session carried
about 120 MB over a tunnel that delivered 20 to 37 MB/s with retransmissions, so this cluster allows no less than 3 to 4 s.

CPU, from a profile with IFMA on the loaded machine:

| Part | Share |
|---|---|
| P-256 and SHA-256 | 38% |
| Kernel, mostly wake-ups | 24% |
| Table, ingress, egress and codecs | 20% |
| Go runtime | 13% |

So the storm takes about 2.6 times its cryptography. The benchmark's ordinary updates alone keep about six cores busy,
which is a third of a short storm's CPU time; their profile is flat. Not tried: sending an ordinary update from the goroutine that
committed it, and verifying first the routes that will be sent on.

## Full size, new seeds

The manual has the figures. The first set on 16 hosts (774f31a, seeds 901 to 903) was worse:

| Build | Re-sign s | CPU s | p99 above idle, ms |
|---|---|---|---|
| v0.1.0 | 15.2, 16.2, 16.7 | 343, 369, 331 | 49, 57, 43 |
| 774f31a | 6.3, 15.3, 14.0 | 181, 279, 248 | 29, 29, 25 |

In all three runs the router with the most CPU time was on one host, whose steal time was 45% of its busy time. In the two slow
runs that host stayed at 2.5 busy cores while the others were idle after about 4 s. It was replaced and all six runs were repeated; the manual
has that second set. One slow host therefore sets the time of the whole fabric.

**With IFMA on one idle machine the redesign gains only a quarter, and the p99 of ordinary updates is three to four times that of v0.1.0.**
Tuning was done on a machine without IFMA, where the p99 doubles. The cause was not profiled. The large batches for hints are the first suspect:
without them the p99 was 10 ms lower in the table above. This, the table transfer (`lab up` takes 23 to 27 s against 17 to 24 s on
16 hosts) and hints between sites are the next things to try.

A third run of `bench peers` (seed 7201) was ended by a 60-second limit on the command and gave no figures; the other two took 44 and 56 s.

## Hints, compact re-signs and the p99, with IFMA

One quiet 32-core Zen 5 guest, 400,000 prefixes, fresh table, seeds 8101 to 8103, v0.2.0 with one mechanism turned off:

| Build | Re-sign s | CPU s | p99 ms (idle: 3 to 4) |
|---|---|---|---|
| v0.2.0 | 2.08, 2.51, 2.07 | 49, 59, 49 | 72, 81, 60 |
| No hints | 2.53, 3.95, 2.60 | 60, 85, 62 | 30, 40, 36 |
| No hints and no compact re-signs | 4.16, 3.67, 3.32 | 84, 87, 77 | 53, 45, 41 |

Hints pay 20 to 35% of the time, and compact re-signs about as much on two seeds of three. Removing hints would not have met
the p99 target either. Seeds 8101 and 8103, with the batch size and the thresholds of the slot pool varied:

| Build | Re-sign s | CPU s | p99 ms |
|---|---|---|---|
| As in v0.2.0: slots fall at twice the CPU time, to at least 3 | 2.30, 2.67 | 52, 58 | 87, 114 |
| Batches with hints a quarter as large | 2.42, 2.41 | 55, 57 | 46, 44 |
| The same at niceness 10 | 2.55, 2.80 | 59, 63 | 50, 40 |
| Slots fall at 1.4 times, to 1 | 2.55, 2.19 | 53, 49 | 20, 28 |
| The same with half the batch | 2.84, 3.06 | 59, 65 | 16, 22 |
| The same without hints | 2.86, 4.34 | 64, 86 | 9, 12 |

The cause was not hints but too many runnable threads: 24 routers with at least three slots each, on 32 cores. The thresholds
are now 1.35 and 1.15, and both mechanisms stay. Hints are still not sent between sites, and were not timed there.

## The least slot count, without IFMA

With a floor of one slot, a full-size BGPsec storm on 32 Zen 3 cores took 1.44 to 1.68 times as long as in v0.2.0, and used 18 to 20
cores instead of 24. A sweep on that hardware, 300,000 prefixes, fresh table, seeds 810161 to 810163; every audit passed:

| Least slots, fall %, rise % | Re-sign s | CPU s | p99 ms (idle: 5 to 6) |
|---|---|---|---|
| v0.2.0 | 4.05, 4.07, 3.44 | 89, 97, 83 | 67, 43, 30 |
| 1, 135, 115 | 6.05, 6.35, 4.86 | 111, 121, 99 | 22, 15, 15 |
| 2, 135, 115 (chosen) | 4.09, 4.44, 3.96 | 92, 102, 91 | 23, 25, 22 |
| 2, 160, 130 | 4.28, 4.24, 3.84 | 95, 101, 91 | 29, 27, 27 |
| 3, 150, 125 | 4.04, 4.04, 3.50 | 90, 98, 85 | 33, 30, 31 |
| 3, 200, 150 | 4.22, 3.96, 3.49 | 93, 96, 85 | 38, 43, 33 |

The chosen setting has the best median time of those whose p99 stays within 25 ms of idle. These runs selected it, so they are not
an independent measurement, and it was not timed with IFMA.

## Per-route work after merged attestations

CPU profiles of all routers in `bench storm --churn-rate 10` with packed routes, no batch signatures and IFMA, on a loaded machine, one run each:

| Share of the samples | 950,000 prefixes, before [merging](router-memory.md) | 500,000 prefixes, with it |
|---|---|---|
| Verifying | 23% | 29% |
| Committing: prefetching, collecting and moving routes | 27% | 18% |
| Dequeuing | 12% | 12% |
| Signing and encoding | 7% | 7% |
| Reading and parsing | 8% | 6% |
| The scheduler | 8% | 10% |

Commit and dequeue still visit every route: a group knows neither its members nor which of them are selected, and the output queue holds prefixes. With one group per
set and path, a bitmap of each in the group would cost 1.5 MB a router, where it would have cost 13 MB before. That redesign is not built. It can save at most 30%.
[A later one](resign-by-record.md) derives the bitmaps in one pass, and saved half, because it also allows larger batches.
