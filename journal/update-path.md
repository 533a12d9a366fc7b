# The update path after v0.3.0

This continues [single-updates](single-updates.md). Unless a figure says otherwise, it is from a shared 32-core machine at a load of 100 to 350,
where every cache is cold. So only CPU times of alternating runs are compared.

## The transition log

Each transaction woke the log's writer and waited for its `write`, so that a crash could not lose a record whose effects peers had seen.
That cost two thread switches and an announced system call, which wakes the runtime's monitor thread.

| Option | Why not, or result |
|---|---|
| Write later, from the heap | Not built. SIGKILL loses records, and the audit would need an exemption for every crash. |
| Map the log, or a ring beside it | Not built. A store to a page under writeback faults into the file system. On a hung disk that stalls the next garbage collection. |
| `RWF_NOWAIT`, or io_uring | Not built. ext4 has no buffered write that never waits, so a kernel thread would be woken instead. |
| A memfd that the lab's supervisor holds | Not built. It needs no clean-up, but works only under that supervisor, and dies with it. |
| A ring of 256 KiB in `/dev/shm` (chosen) | A commit copies its chunk there. The writer runs 200 ms later, or when the ring is half full. |

The ring is addressed by log offset, so the log's size says which of its bytes are missing. The next process writes those first, and the audit
reads them from the ring, also for a router that stays down. The log's format is unchanged. A transaction whose chunks do not fit waits as before, as does
every transaction without `/dev/shm`. A killed router leaves its ring behind; the next router that starts on the host removes those whose log is gone.

| | Before | With the ring |
|---|---|---|
| `bench storm --prefixes 20000 --fresh --churn-rate 250`, both labs at once, seeds 4103 to 4105: cores for the updates | 2.29, 2.39, 2.16 | 1.69, 1.87, 1.54 |
| One unsigned update with the log, µs ("before" is v0.3.0; "with" includes the next section) | 402, 328, 311 | 214, 178, 163 |
| The same without the log | | 194, 168, 163 |

## The rest of an update

`BenchmarkSingleUpdates` in `interop` changes one route of a full table at a time, and gives each update to every router in turn.

| µs of CPU time for one unsigned update, without the log | |
|---|---|
| BIRD 2.0.12 | 130, 113, 109 |
| Before | 198, 181, 176 |
| No closures on the heap in `ProcessUpdates` and `commit`, and no `errors.Is` for `EAGAIN` (kept) | 194, 168, 163 |

Both spend the same time in the kernel (2,230 and 2,281 samples), which is the roofline: 0.6 of BIRD's total. Pathseal has 2,877 samples in user
space and BIRD 1,516. No function has over 1.7% of the profile, which fits one cache miss after another along a path of several hundred functions.
Matching BIRD would take a second, short path for single unsigned updates, with its own copy of policy, selection and export. That was not built.

In the lab, with IFMA, the ordinary updates now divide as follows. The system calls and ECDSA are 47% of it.

| Part | Share |
|---|---|
| Verifying; signing | 17%; 5% |
| Socket writes; reads; `epoll` | 12%; 4%; 9% |
| The rest of the scheduler; the monitor thread | 8%; 5% |
| The origins' API, through which the benchmark makes its updates | 8% |
| Commit; dequeue; parsing | 7%; 5%; 3% |
| The log's writes | 0.3% |

The API's socket calls now cause most wake-ups of the monitor thread. Making them raw calls too **lost**: 1.87, 1.74 and 1.78 cores against 1.92, 1.81 and 1.86,
and 1.89, 1.67 and 1.81 without the change above (seeds 4201 to 4203, three labs at once). That is within the noise, for 70 more lines under every daemon's TLS.
Holding updates back to batch them was not tried, because the idle delay must not grow. The update p99 during a plain storm was not measured after these changes.

Unsigned ingest is still within half of BIRD's: 0.51, 0.44 and 0.46 CPU seconds against 1.41, 1.32 and 1.60, and 61 to 64 bytes per route against 160 (seeds 4301 to 4303).

## A killed router

The routers behind a restarted one keep its old routes until it advertises. The prefixes that had changed meanwhile kept their positions in the table, which in
the benchmark are the last. Now a peer that sets the Restart State bit first gets up to 2,048 of the most recently changed prefixes. It numbers prefixes as it learns them and advertises
in that order, so it needs no list of its own, and nothing changes on the wire.

`bench storm --kill-router` on an idle 32-core machine without IFMA, seeds 7101 to 7103. 097a7f5 has the ring too, and other work since v0.3.0. Every audit passed.

| | v0.3.0 | 097a7f5 |
|---|---|---|
| Update p99, s | 2.55, 2.74, 2.69 | 2.04, 2.40, 2.51 |
| Re-sign time, s | 4.09, 3.72, 4.36 | 4.39, 4.30, 4.78 |
| CPU time, s | 63, 54, 70 | 50, 54, 63 |
| Cores for the updates alone | 9.6, 9.6, 11.7 | 5.8, 7.0, 7.7 |

**The target of half is missed**, and the re-sign took 7 to 15% longer, for a cause that was not examined. The transition logs of a smaller run show that most
changes leave within 0.2 s of the first advertisement. What remains is 1.15 s without the router and at least 1.05 s in which it learns the tables. Of the latter,
0.62 s are commits under the table's lock, and 0.18 s of those encode the log.

The limit of 1.3 s needs advertisements before the tables are complete. That was not built, because each of these can lose a route:

- The first route to a prefix need not be the best. A peer may reject it, or find a loop in it, and so drop the route that it retained. Knowing the best needs a query to every peer.
- Peers drop all retained routes if a session that has carried an UPDATE ends. A router that crashes again while it learns would lose its whole table.
- The kernel has the earlier process's routes until the router advertises, so a new prefix would attract traffic that has no route.

## Kernel routes

Only the scan of an idle writer created nexthop groups, so each route of a large change was written without its backup, and then again. Now the writer creates a group
before the next batch once 1,024 routes have needed it. `BenchmarkKernelTable`, when the first provider returns to 950,000 prefixes that have a backup:

| | Before | After |
|---|---|---|
| Until the traffic has moved, s | 10.9, 7.7, 8.8 | 4.7, 5.0, 4.4 |
| CPU time until all routes have their backups, s | 16.3, 15.9, 14.2 | 5.1, 5.4, 5.0 |

That is the limit of one write for each route. One more run of the older build failed after the provider's return; its message was not kept.
A backup that arrives after its route is in the kernel still costs a second write (8.7 to 10.2 s for the table). Avoiding that needs a group for every gateway, also on a router with
one provider, and a change of that group in place, which gives some routes a backup that they do not have. It was not built.
