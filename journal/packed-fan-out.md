# Sending packed re-signs

## Problem

A packed re-sign was signed once per (set, path), but dequeued, filtered and copied once per route and peer: 104 ns per route
in `bench storm`. `bench customers` took 7.5 s for 14 CPU seconds on 32 idle cores. `--all-keys` had never been profiled.

Unless stated, runs are on six threads of a shared Zen 5 guest with IFMA, in turn, one seed per position. The same work varied by
up to 40% between runs. Storms have 10 ordinary updates a second, which is too few for a p99. Every audit passed.

## Re-signs by set (4174e60, a94e62d, b417f6f)

A route that the peer has signed, and that is in no lane of changes, has passed the export policy. Only the router's pCount is needed,
and that is a function of the path unless a prepend rule depends on the prefix. So the sender turns a set's indexes into words,
finds the eligible members with word operations, and builds a plan of records that has nothing of the peer. Fallback, prepending by prefix
and the router's own sets stay with the per-route dequeue.

Plans are cached for two seconds. A sender uses one if it has exactly the same members queued and no word has changed since.
A cache of whole encoded batches was rejected on paper: one filtered or looped route per peer would make every batch differ.
That was wrong, because only the batch with that route differs, and [such a cache](resign-by-record.md) has replaced the plans.

`bench customers`, CPU s of the rollover:

| Workload | Build | Runs |
|---|---|---|
| Full table, 40 customers | Before (e418af9) | 6.08, 5.86, 7.39 |
| | Plans (fb2f89f, with other changes to the router) | 4.25, 3.78, 4.12 |
| | A set's alternating words are merged (b417f6f) | 3.27, 3.81, 3.53 |
| 400,000 prefixes, 150 customers | No cache | 7.04, 5.57, 8.04 |
| | Cache | 5.37, 6.03, 6.87 |
| Full table, 16 customers | No cache | 1.39, 1.46, 1.32 |
| | Cache (0.35, 0.28, 0.36 s) | 1.34, 1.07, 1.36 |
| | v0.2.0 (5.75, 5.67, 5.81 s) | 27.1, 27.1, 27.2 |
| Full table, 300 customers, one run | Cache (4.6 s) | 18.3 |

The cache gains less than expected. Divided by the CPU time of the same run's load, which it does not affect, it saves 15 to 21% at 150
customers. At 16 it is within the noise. The ratio to v0.2.0 is 1/16, 1/20 and 1/16 in time, and 1/20 to 1/25 in CPU time.

`bench storm --prefixes 200000 --rollovers 3`, b417f6f with and without the call of `dequeueResigns`:

| | First rollover, s | Its CPU s | Dequeue in the profile, ns per route |
|---|---|---|---|
| Per route | 0.55, 0.58, 0.67 | 2.51, 2.64, 3.11 | 103, 127, 119 |
| By set | 0.54, 0.49, 0.51 | 2.47, 2.21, 2.35 | 49, 52, 59 |

The first version refused any policy with a prepend rule. The aged lab has one on every transit session, so it gained nothing there.

## Sets that outlive a policy edit (fb2f89f)

With `--all-keys`, over a quarter of the profile was the ingress of announcements. Any edit of an export policy gave the session new sets
for the router's own prefixes, so the next rollover announced them to the whole fabric again. Rules that read neither the prefix nor
the origin state cannot separate prefixes with equal attributes, and now keep the sets.

| `--all-keys --prefixes 200000` | Re-sign s | CPU s |
|---|---|---|
| Before | 2.72, 1.78, 2.45 | 9.9, 7.1, 9.5 |
| After | 1.84, 1.58, 2.01 | 6.7, 5.8, 6.8 |

An edit of a prefix filter still has that cost, once.

## The slot count on an idle host (ba2c4a3)

A log of the controller showed two or three slots throughout, with work taking 1.2 to 2 times its CPU time although 29 cores were idle.

The first guess was time stolen by the hypervisor, which was large in that run. Commit 89ad84c took the wait from the thread's run queue
time instead. It changed nothing (3.37, 2.17, 3.67 s against 1.74, 3.20, 3.62), cost 2%, and was removed by e17154e. So the threads do wait
in a run queue; that kernel's command line has an option that appears to pack threads on few processors. The count now also rises while the host's
runnable threads are fewer than two thirds of the processors.

32 Zen 3 cores without IFMA, seeds 9301 to 9303, fresh storms with 1,000 updates a second:

| Workload | Measure | Before | After |
|---|---|---|---|
| 300 customers, 40,000 prefixes | Load, s | 8.85, 8.42, 5.89 | 2.05, 1.76, 1.52 |
| | Rollover, s | 3.47, 3.20, 1.48 | 1.12, 0.96, 0.85 |
| | RSS, MB | 140, 157, 160 | 188, 204, 202 |
| BGPsec storm, 100,000 prefixes | Re-sign, s | 1.97, 1.67, 1.87 | 2.08, 1.39, 1.65 |
| | Update p99, ms | 45, 32, 30 | 58, 27, 36 |
| Packed storm, 400,000 prefixes | Re-sign, s | 0.30, 0.28, 0.32 | 0.33, 0.27, 0.31 |
| | Update p99, ms | 39, 32, 42 | 35, 34, 31 |

The hypervisor was busy during the first pair. The BGPsec p99 is worse in two pairs of three, which these runs cannot tell from noise.
The short rollover still uses only 8 to 10 cores; the cause was not found.

## Each burst starts with two slots

The count started at the number of processors and kept its last value, so all routers of a host began a storm on many threads. It now
returns to two after 100 ms without work. The same machine, seeds 9401 to 9403:

| Workload | Measure | Before (d4b80a0) | After |
|---|---|---|---|
| All three | Wait for the hypervisor, s | 37, 8, 3 | 37, 135, 0 |
| Packed storm | Update p99 above idle, ms | 32, 30, 23 | 15, 25, 17 |
| | Re-sign, s | 0.41, 0.28, 0.23 | 0.34, 0.30, 0.24 |
| BGPsec storm | Update p99 above idle, ms | 24, 28, 28 | 27, 44, 19 |
| | Re-sign, s | 1.51, 1.52, 1.54 | 1.97, 2.39, 1.33 |
| 300 customers, 100,000 prefixes | Load, s | 2.97, 2.94, 2.85 | 2.52, 4.52, 2.55 |
| | Rollover, s | 1.59, 1.55, 1.35 | 1.55, 2.33, 1.56 |
| | Rollover, CPU s | 13.5, 12.8, 13.4 | 13.7, 18.4, 13.7 |

It was kept for the packed p99. BGPsec was slower in the two disturbed runs and faster in the quiet one, so a cost there is not excluded.
Without IFMA and at this size, the rollover's CPU time is hardly below the 14 s from before the plans.

## Distance to the roofline

The output is not excessive for the format: a record carries a path of about 150 bytes and a signature, and a small table has few routes in each.
It is 16 bytes per route and customer at 100,000 prefixes, and 6.4 with a full table. For the same reason 1/20 needs a full table.

| Rollover of a full table to 100 customers | Share of CPU time |
|---|---|
| P-256 and SHA-256 | 37% |
| Dequeue | 25% |
| Wake-ups and writes | 22% |
| Digest inputs and encoding | 12% |

So it takes 2.7 times its cryptography. The first load was not changed: it is 102 bytes and 0.3 to 0.5 µs per route and customer, because a fifth of
an aged table has attestations of its own. Its profile is flat, with 40% in the dequeue.

## Not done

- `--kill-router` took 2.25 s at 200,000 prefixes (one run): 0.27 s before the fault, 1 s of outage, and 1 s for the start and the transfer of the aged
  table, in which verification is the largest part. The outage alone exceeds a fifth of v0.2.0's time on one machine at small sizes.
- The window between sites was not measured, because the kernel had no `netem`. By calculation, a full table is about 130 batches, for which a
  window that starts at 12 to 22 and doubles waits two or three round trips: 60 to 90 ms, during which the receiver is already committing. TCP's own slow start may cost
  more. Batches twice as large would save one round trip and some wake-ups, but would also double the first burst ahead of ordinary updates.
- With all keys, `findPostponed` still visits every route, and is 7% of the profile.
