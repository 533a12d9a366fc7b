# The cost and the delay of one ordinary update

## Problem

The storm benchmark's churn alone, 1,000 updates a second, took 9 to 11 cores. Each is received about 30 times, so a received
update cost 300 µs or more. In a profile with IFMA, cryptography was 17%. The runtime's monitor thread (sysmon) was 19%, its
scheduler 19%, and waking other threads 7%.

All figures below are from an idle 32-core machine without IFMA unless they say "8 cores", which are part of a shared machine with IFMA.

## CPU time

| Change | Mechanism |
|---|---|
| Direct send | The transaction that changes up to 16 routes of a session also dequeues them, up to 64 in all. Its goroutine signs for all sessions in one call and writes without blocking. A session has one urgent batch at a time, and its writer takes over if the socket is busy. |
| Raw system calls | Any announced system call wakes the monitor thread of an idle process, for about three context switches. Socket transfers of up to 4 KiB and `clock_gettime` cannot block, and are no longer announced. |
| Raw appends to the transition log (a5b871b, removed by 3ee2f8c) | The last announced call on the path. |

`idle_cpu_cores`:

| Build | 32 cores, packed | 32 cores, BGPsec | 8 cores, packed, 400 updates a second |
|---|---|---|---|
| Before (a94e62d; e418af9 on 8 cores) | 11.6, 11.5, 10.7 | 10.8, 10.5, 10.5 | 4.4, 3.9 |
| Direct send and raw system calls (94836ce, kept) | | | 2.6, 3.0 |
| The same with raw appends | 7.9, 7.4, 7.4 | 7.2, 6.9, 6.5 | 2.5, 2.4 |

In the later series below, the kept build took 7.4 to 8.6 cores, and 9.3 in one run with direct send turned off.

Raw appends lost in review: an append can block on the disk, and a raw call then stalls the next garbage collection, and with it
keepalives and BFD. So in a lab the monitor thread still takes 23% of an update's profile. A router without a transition log does not wake it.

Also lost:

- A goroutine that stays in `nanosleep`, so that the monitor thread never sleeps deeply: 4.4, 4.1, 4.4 against 3.4, 3.7, 3.3 on 8 cores.
- `GOMAXPROCS` of 2, 4 or 8 in place of 32: 6.4 to 6.9 cores against 6.8. Spinning processors were a wrong guess.

Markers and scalar verification were wrong guesses too: single updates have no marker, and a path's hops were already one call.
Direct sends bypass the signature cache of sessions to one AS, whose mutex a bulk batch holds while it signs.

### Distance to the roofline

The aim was a third of the cost; the result is 0.77. With raw appends, a received update took 230 µs of CPU time. Medians of its parts:

| Part | µs |
|---|---|
| Verification, one call for all hops | 54 |
| Signing | 17 |
| Socket writes, with the loopback delivery and the peer's wake-up | 34 |
| Transition log | 5 |
| Parsing, policy, commit and dequeue | about 50 |
| Reads, `epoll` and the context switch, the API of the origin | about 70 |

In a loop, the AVX2 backend verifies four signatures in 18 µs and signs one in 18 µs, on the faster of the two machines. With one write,
that is a floor near 70 µs. The profile is flat, and the caches are cold after each wake-up. Holding updates back to batch them
would save more, but adds delay at every hop; it was not tried.

## Delay during a packed storm

One lab, fresh table of 950,000 prefixes, seed 9300, five rollovers per run, with the settings changed in turn at run time and no audit.
The idle p99 was 5 to 7 ms, except for 17 to 20 ms in three runs of the first two rows.

| Variant | Update p99, ms | Re-sign s | CPU s |
|---|---|---|---|
| Direct send only | 33, 36 | 0.51, 0.46 | 10.9, 10.1 |
| Bulk dequeues wait outside the table's lock (`ReadBulk`, kept) | 23, 26 | 0.49, 0.46 | 10.5, 10.0 |
| Foreground time slice of 1.5 ms in place of 0.2 ms (kept) | 25, 24 | 0.45, 0.41 | 9.6, 8.9 |
| Two slots, fixed | 27, 30 | 0.49, 0.44 | 10.3, 9.7 |
| All three | 19, 19 | 0.46, 0.45 | 10.0, 9.8 |
| The two kept changes, and niceness 10 | 25 | 0.46 | 10.1 |
| One slot, fixed | 13, 12 | 0.66, 0.62 | 12.5, 12.1 |
| The two kept changes, and one slot | 12 | 0.62 | 12.3 |
| Without direct send | 30 | 0.47 | 10.3 |

Only one slot meets the target of 10 ms above idle. It makes a storm 35% longer and 20% dearer, and limits a router that has a
host to itself to one core, so it was not kept. Direct send does not lower this p99.

Before `ReadBulk`, an ordinary commit could wait for a bulk dequeue, the bulk commit behind it and the next dequeues: 0.34 ms on
average and 3.7 ms at the 99th percentile, at each hop. Commits a quarter as large did not help: 70 and 44 ms against 41, in storms a third longer.

## The pause when 500 sessions start

Timing every transaction showed two causes, neither of them a queue.

- **Huge pages.** In a virtual machine the first write to one took 25 to 30 ms. Doubling the prefix index touched six, and held the lock for up to 174 ms.
- **The descriptor table.** The benchmark's own probe was up to 53 ms late while its process opened 500 sockets. That stopped once the
  table was grown in advance, which fits the kernel's wait for an RCU grace period at each doubling. Every BGP speaker now does that,
  because a router that dials its peers makes the same calls. So this part of the gain is at least partly in the load generator.

| Build | `sessions_start`, longest pause on 8 cores, ms | On 32 cores |
|---|---|---|
| Before | 35, 79, 237, 255 | 108, 168, 58 |
| No huge pages in the table | 34, 74 | 97, 65 |
| The same, and the descriptor table grown in advance | 32, 26, 31 | |
| Huge pages except for the indexes, and the descriptor table grown in advance (kept) | 31, 38, 41, 24, 113 | 23 |

The run with 113 ms also had 84 ms at `all_peers_return`; its cause was not examined. On 32 cores, two more runs (seeds 9501 and 9502)
were ended by a 60-second limit on the command and gave no figures. Those seeds are the last two on 8 cores.

Without any huge pages, unsigned ingest took 0.58, 0.61 and 0.56 CPU seconds against 0.56, 0.54 and 0.54, and a packed storm on 8 cores
3.6, 3.5 and 3.3 against 2.7, 4.0 and 3.0. The arenas therefore keep them.

## All changes together, on new seeds

Fresh tables, seeds 9500 to 9502, the two builds in turn. Every audit passed. f144bf0 has other work on re-signs too, and
precedes 428a7ca, which starts each burst with two slots.

| Build and workload | Churn alone, cores | Idle p99, ms | Update p99, ms |
|---|---|---|---|
| a94e62d, BGPsec, 100,000 prefixes | 9.0, 10.5, 10.4 | 6.1, 5.9, 6.4 | 42, 37, 31 |
| f144bf0, the same | 7.1, 8.1, 8.0 | 5.3, 5.8, 6.0 | 42, 34, 30 |
| f144bf0, packed, 950,000 prefixes, five rollovers | 7.5, 8.9, 8.6 | 7.1, 7.1, 8.5 | 26, 36, 29 |

The two formats were not compared at one table size.
