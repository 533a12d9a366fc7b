# Re-signs by record, and one encoding for many peers

## Problem

With [batch signatures](batch-signatures.md), a full-table storm still took 0.69 of v0.3.0's time and 0.63 of its CPU time; the targets are 0.33 and 0.3.
It re-signs 17 to 18 million routes in about 376,000 (set, path) records. Commit and dequeue took about 40 ns per route each. So a batch held only 8,192 routes,
or 190 records, and the wake-ups between batches cost about as much as either.

"Locally" below means 8 cores with IFMA on a machine at a load of 60 to 230, with 10 updates a second and single runs, which vary by 20%.
"32 cores" are those of an otherwise idle guest without IFMA, with 1,000 updates a second.

## Design

| Question | Chosen | Why |
|---|---|---|
| How does a record find its routes? | One pass over the set's members sorts them into bitmaps by group. Everything after it works on bitmaps, or on words of 64 prefixes. | It needs no new state in the table. |
| Bitmaps stored in each group, and a list of groups in each set | Not built | They would replace the pass, which is 10% of the remaining CPU time, but every change to a route would have to maintain them, and a group would grow by up to 72 bytes. |
| The transition log's sample | The recorder keeps the sampled indexes in a set. | One AND per word replaces a hash per route. The records are the same. |
| What do peers share? | A whole encoded batch, with the offsets and inputs of the router's signatures. Each sender copies it and signs towards its own target. | It replaces the [plan cache](packed-fan-out.md), and serves plain signatures too. |
| When? | Only if the sender has exactly the batch's members of its sets queued, with the same key and prepending | A root's signature attests every leaf to the target. |
| When is a stored batch outdated? | When one of its prefixes changes | Sets that origins have regrouped touch nearly every word, so the plans' rule by word would have ended all sharing during a storm. |
| A tree arena | Not built | Trees were 0.5% of the profile's allocation and page faults; batch buffers were most of the rest. |
| `batch_signatures` by default | Still off | See below. |

A shared tree has a cost in privacy, which a model review found: a network that gets it through two peers learns that each got the routes of both.

**The default.** An old router two hops downstream cannot verify a leaf, and nobody between can convert one. A safe default needs a request for plain attestations
that floods upstream, a re-sign under unchanged keys that routers pass on, and routes held back until it arrives. That is a new protocol with its own timers, for one release's
upgrade, so it was not built. A router without the setting gains less: [the manual](figures-v0.3.0.md#re-signing-storm) has both.

## Each change by itself

Locally, the first storm after a start, in this order:

| Change | CPU s | In the profile |
|---|---|---|
| Before | 6.2 | Commit 26%, dequeue 14%, scheduler and monitor thread 17% |
| Bitmaps by group, batches of about 1,200 records, shared encodings | 5.9, 5.1, 5.6 | Later storms took 3.5 to 3.9 s against 6.0. In the first, the larger buffers made garbage collection 22%. |
| Leaves are checked 128 at a time with one item per root, buffers double, and inner nodes are hashed by level | 3.2 | Inner nodes 3.6% to 2.1%, although the whole shrank |
| 32 MiB of garbage in place of 8 during a burst | 3.6, with the slower pass of the next table's second row | Garbage collection 15% to 1 or 2% |
| The pass as it is now | 2.8 | |

| The pass over a set | Share of the profile |
|---|---|
| A hash table of groups, with the filter in the loop | 10% (of a whole with 15% garbage collection) |
| A hash table of whole candidates | 15% |
| Load all candidates, then compare once per group, by set bits | 17% |
| The same with a prefetch | 19% |
| The same over all positions, without `BSF` (kept) | 10% |

Two guesses were wrong: that speculative store bypass was disabled, and that the loop waited for memory. The samples lay evenly on its arithmetic. `BSF` depends on its
destination register, in which the compiler had left the loaded candidate, so that probably chained the iterations.

The first sharing rule let a sender use any batch whose routes it had queued. Its test showed that a filtered peer's batch then split the other peers' sets into two attestations.

On 32 cores, all of the above against its parent, on the full table (85211d50 and 5b6cecc2, seeds 9101 to 9103; every audit passed):

| | Before | After |
|---|---|---|
| Re-sign, s | 0.76, 0.64, 0.70 | 0.44, 0.40, 0.37 |
| CPU, s | 15.8, 14.0, 14.0 | 7.8, 7.2, 6.8 |
| Update p99, ms (idle: 6 to 7) | 29, 34, 33 | **50, 44, 46** |
| RSS just after the storm, GB | 3.08, 2.99, 3.01 | **3.24, 3.32, 3.31** |

The collection that the burst postpones runs a second later, outside the measured interval. Two later changes were not timed by themselves in a storm:

- Without AVX-512, the SHA instructions hash two messages at once: 114 to 117 ns per message against 223 to 228.
- An update that followed a full batch of re-signs in one read was committed as bulk, and so waited for the next session's window. It no longer is. With that, and commits half as long, the p99 is 34 to 44 ms.

With 300 customers the rollover takes 4.0 to 4.5 CPU seconds against v0.3.0's 48 to 53. Locally, 22% of it is signing, 21% the senders' queues, 19% wake-ups, and 19% copying and writing.
The first load is unchanged, and took 4 to 14% longer than v0.3.0's, for a cause that was not examined.

## The p99

Timers in an experimental build showed that an update waits 0.3 to 0.4 ms for the table's lock at each hop, and 4 to 5 ms at the 99th percentile. A session's reader spends 0.7 ms
on an update and 1.2 ms on a read of re-signs, so at 1,000 updates a second it is nearly saturated. Single runs on 32 cores, on one aged lab:

| Variant | Re-sign, s | CPU, s | p99, ms |
|---|---|---|---|
| As first landed | 0.36, 0.34 | 6.4, 6.3 | 58, 49 |
| No more workers than the queue can fill (kept) | 0.35 | 6.1 | 54 |
| The same, and commit and dequeue end when an update waits | 0.40 | 7.6 | 36 |
| The same on foreground threads | 0.36 | 6.4 | 46 |
| A second series, with updates no longer taken for bulk (kept) | 0.27 | 5.3 | 37 |
| The same, ending when an update waits | 0.52 | 8.6 | 51 |
| The same with four slots from the start | 0.44 | 7.8 | 73 |
| The same with two workers per session | 0.37 | 7.1 | 34 |
| The same with batches of half the size | 0.55 | 8.7 | 67 |
| The same at niceness 15 | 0.46 | 8.2 | 29 |

The hypervisor was busy in the second series, so its differences may be noise. Ending early did not shorten the mean wait for the lock (0.35 ms against 0.34), which
suggests that the wait is for a holder that has lost its processor. None came near 10 ms above idle, and none of the others was kept.

## Distance to the roofline

The manual has [the comparison with v0.3.0](figures-v0.3.0.md#re-signing-storm). On 32 cores the ordinary updates are up to 40% of what remains: 7 cores for 0.4 s.
Locally and without them, the storm takes about 3 CPU seconds. The estimated limit was 2.1, and hashing alone 0.4.

| Part | Share |
|---|---|
| Passes over the members of sets, and their words | 14% |
| The rest of the commit, of which the transition log is 3% | 16% |
| The rest of the dequeue | 11% |
| Reading and parsing | 10% |
| Building inputs, and SHA-256 | 11% |
| ECDSA | 8% |
| Encoding and writing | 7% |
| The scheduler and the monitor thread | 12% |

## Not improved

- **Ordinary updates** take 0.59 to 0.67 of v0.3.0's cores. Their profile is as in [update-path](update-path.md): system calls are 30% and ECDSA 26%. One unsigned update was not timed again.
- **A killed router.** Its re-sign time is no longer worse than v0.3.0's, but the p99 is still the outage plus the relearning. The restarted router takes 1 CPU second
  locally, of which the commits of announcements are 27% and their dequeue 23%. Both still work per route.
- **The first signer's own sets** are re-signed per route, and shared with no other sender.
