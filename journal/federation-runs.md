# The norrland preset at full size

[figures-scale](figures-scale.md) has the hardware and the method. Each figure here is one run.

## Wrong guesses

The expected problems were path hunting, legacy routers' memory, hold timers and Raft leadership on saturated
hosts. None appeared. The first run converged in 86 s with 1.41 best-path changes for each route, so no
minimum advertisement interval was added: queues of prefixes already coalesce changes. What broke was the
evidence for the audit, and the order of work.

## Runs

| Commit | `lab up` | RSS | Worst-key emergency | Other result |
|---|---|---|---|---|
| a916b66 | 86 s | 181 GB | 24.3 s | Fifty rollovers with stale caches, in 48 to 58 s: passed |
| a916b66, no push | 80 s | 177 GB | 520 s | |
| 32cd2e3 | 60 s | 168 GB | 13.5 s | Power loss and partition: **failed** with 10,115 P1 and 36,879 P2 violations |
| 2451f5e | 74 s | 170 GB | 45.8 s with all keys rolling | All keys in 50 s; three key lifetimes: passed |
| b646add | 70 s | 160 GB | 18.0 s | Power loss and partition: passed |
| 1f75f05 before its rebase | 77 s | 161 GB | 46.9 s with all keys rolling | All keys in 50 s and 48 s: passed |
| 1f75f05 | **failed** | | | A router crashed at its start |
| ea8b94e | 71 s | 161 GB | 16.2 s, 14.9 s, 15.3 s | Fifty rollovers with stale caches, in 78 to 80 s: passed |
| 3ccb1f2, no push | 77 s | 161 GB | 519 s | |
| cfc0b37 | 73 s | 161 GB | 17.7 s, 17.0 s, 16.5 s | Power loss and partition: passed |

The host that lost power held the Raft leader in the failed run, and a follower in the two that passed.
After 32cd2e3 the emergency took 12% to 23% more CPU time on these oversubscribed hosts. The cause was not isolated.

The `storm` preset with `--direct` on the same 16 hosts, with a scheduled rollover of `r3`. Both audits passed.

| Commit | `lab up` | Routers' RSS | `resign_seconds` | Routers' CPU time for the rollover |
|---|---|---|---|---|
| `baseline` (13f594c) | 284.8 s | 7.9 GB | 147.7 s | 4,992 s |
| cfc0b37 | 16.6 s | 9.7 GB | 10.9 s | 274 s |

## What broke

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| `lab init` found too few ports | Ports of all 16 hosts came from one range, probed on the local machine. | Hosts share ports once the range is used up. | |
| The emergency kept a third of the cores busy | Hosts were balanced by process count. One had 18.9 million of 94.5 million re-signs. | Estimate each router's signed routes (R² = 0.90) and assign the largest networks first. | 24.3 s to 13.5 s, at 1,050 and 1,023 CPU seconds. The memory estimate went from 213 GB to 162 GB. |
| Four hosts filled their 8 GB disks | A partition and its end make 11 billion transitions. | A record that repeats its predecessor stores only the prefix. | One host's logs went from 6.0 GB to 2.2 GB. |
| The audit did not mention the 127 logs that had stopped | It could not tell a stopped log from a quiet one. | The table dump carries the write error, which fails the audit. | |
| P1: keys "that the CA had not published" | The CA flushed its event log only for operators' requests, and the power loss erased publications. | Flush every append. | No P1 violation |
| P2: withdrawals without a cause | The power loss erased the origin's record of the churn. | The reason `lost_records`, limited to that origin and to the gap in its log. Flushing was rejected: it would put a disk write before each local route change. | No P2 violation |
| A router crashed | An incoming connection found a peer whose context was not set yet. | Set it before the peer gets an address. | |
| An emergency waited behind 595 scheduled rollovers | All re-signs shared one queue. | See below. | |
| Long links carried few re-signs | Two batches of 512 for each round trip are 25,600 routes a second at 40 ms. | The window grows by a batch for each 5 ms of TCP's lowest round-trip time. | `storm` with `--direct` on the 16 hosts: 27.7 s twice, then 17.4 s and 13.1 s |

The window was not sized from the acknowledgements of markers, because those include the receiver's backlog:
a busy receiver would get a larger window, which is the opposite of what urgent updates need. Behind the lab's
proxies the dialling router sees no distance, so `norrland` gains only in part.

## Letting an emergency overtake

A drain probe now says that it belongs to an emergency, and routers send the re-signs through that network first.
This adds a flag to the design's probes. Moving them to the urgent queue was rejected: the worst key would then
delay withdrawals.

| With all 595 keys rolling | Before | After |
|---|---|---|
| `r799`, a minor key | 50 s, as a scheduled rollover | 9.9 s |
| `r148` and the worst key together | 37 s and 46 s | 35 s and 47 s |
| One machine, 95,000 prefixes: a minor key, and the last scheduled rollover | 56 s and 59 s | 39 s and 47 s |

The second row was measured first and looked like a failure. The worst key is on three quarters of the signed
routes, so nearly every route had priority.

## The compressed schedule

| Lab | Key lifetime | Result |
|---|---|---|
| One machine, 95,000 prefixes | 120 s | **Failed**: up to 11 keys were overdue. The lab got 19 of 32 cores and fell behind. Stopped without an audit. |
| The same | 360 s | One lifetime, no key overdue |
| 16 hosts, 950,000 prefixes | 240 s | Three lifetimes, no key overdue |
| 16 hosts, 5,000 prefixes | 40 s | Ten lifetimes, 7,719 rollovers, no key overdue |

In the last run, a replica's RSS levelled off at 270 MB once its delta history was full. A cache's RSS kept
growing, from 44 MB to 66 MB, with the CRLs: certificates still last 90 days, so no entry expired. Each entry was
held in three parsed forms. Keeping one cut the growth over the first 250 s from 14 MB to 8 MB.
On the real schedule a CRL holds fewer than three entries for each router, not 13.

## Model review of `lost_records`, by a non-author

The excuse applies only after an external crash, to prefixes of the crashed routers' networks, and never to an
invalid or pending route. It is still less strict than the audit was: from a crashed router's last surviving
record until the power loss, a rollover that dropped one of those prefixes would be excused too. The run with
stale caches covers the same fifty rollovers without that excuse. Matching the excused prefixes against the
scenario's own list of churn would close the gap.

The excuse was therefore removed. The runs above that passed with it do not establish P2: the last has 70,072
transitions without a recorded cause. The power loss was not repeated after the removal.

## The power loss under the audit that traces causes

| Build | Result |
|---|---|
| c98fdcc, first start | Only 3 of 1,700 routers had every prefix, and `lab up` called that converged. A router that dials through the lab's proxy has 127.0.0.1 as its next hop, which the new next-hop check refuses on another host. No loopback rehearsal could show it. The lab now sets next hops. |
| 7dfc0af | **Failed** with 51,954 violations of P2. All were one attribution error: the power loss erased 29 logs whole. After that fix the same records passed. |
| 774f31a | Passed at once; the figures are in the manual. The host's logs were flushed before the scenario, so less was erased. |

The emergency during the partition revoked on a stalled drain after 182 s in the second run and 77 s in the third. It was the
cause of 26 and of 86 million lost router-prefixes. The likely reason for the difference is that the third revoked before the hold
timers had removed the routes across the partition anyway; that was not checked.

The worst key's emergency took 15.2 s before hints (7dfc0af). One of the three final runs took 18.1 s against 9.6 and 10.3 s, for
no known reason. The minor key's 6.7 s during the 594 rollovers were only 2.5 s of drain, so publication and reports are the
larger part, not re-signing. Requesting the 594 took 6 s.

Not repeated since v0.1.0: the emergency without push, stale caches, and the compressed schedule.

## The published figures of v0.2.0

Commit 774f31a, in turn with v0.1.0, on fresh tables.

| Measure | Result | v0.1.0 | Target |
|---|---|---|---|
| `lab up`, until every router reaches every prefix, s | 81, 77, 75 | 68, 65, 86 | |
| RSS of all processes, GB | 178, 179, 178 | 164, 164, 164 | At most 200 |
| Mean RSS of a legacy router, of a signing router, MB | 60, 172 | | At most 100 for legacy |
| Emergency on the worst key, s | 10.3, 9.6, 18.1 | 16.0, 15.6, 16.1 | 0.4 of v0.1.0: **missed** |
| Emergency on a minor key alone, s | 1.4, 1.4, 1.6 | | |
| The same right after starting the 594 other keys, s (one run) | 6.7 | | Twice the time alone: **missed** |
| Those 594 rollovers, s | 30 | | |

## With packed signatures

What [the figures of commit cebf3c6](figures-first-packed.md) showed:

- The routers are no longer the whole cost. The worst key's emergency took 105 CPU seconds in routers, against 576 under v0.2.0.
- A minor key's emergency took 1.3 to 2.2 s on the aged lab and 1.1 to 1.3 s on the fresh one, against 1.0 to 1.2 s under v0.2.0. On the aged lab
  the CA's first publication took 0.46 s against 0.2 s. The cause was not isolated.
- In the `storm` preset, the phases after the drain take about 1.1 s against 0.75 s under v0.2.0.
- With `--all-signing`, all keys took 156 s. That run was not profiled.
- Once, `key report` was not compliant directly after an emergency and was 25 s later. The CA answered `done` before it had appended the
  finish entry. A stopped repository reproduces that, and the answer now waits for the entry. Ten emergencies against one idle replica did not hit
  the race, and the large lab was not run again, so another cause there is not excluded.

Not repeated since v0.2.0: the power loss with a partition.

## The storm on 16 hosts

Seeds 9301 to 9303, aged tables. [Another entry](figures-first-packed.md) has commit 306c91e and v0.2.0. These commits kept one slot for bulk cryptography
instead of two. Every audit passed.

| Commit and format | Re-sign s | CPU s | p99 above idle, ms | `lab up` s |
|---|---|---|---|---|
| Before f23fe39, packed, seed 9301 | 0.92 | 15.7 | 6 | 6.9 |
| f23fe39, packed, in turn with v0.2.0 | 0.75, 1.15, 0.81 | 15.4, 16.1, 17.0 | 8, 3, 11 | 8.0, 7.9, 7.0 |
| cebf3c6, BGPsec | 6.8, 6.3, 9.1 | 158, 143, 183 | 1, 11, 9 | 26, 25, 31 |

Seed 9301's first packed rollover took 1.69 s at 306c91e. The four after it took 0.9 to 1.2 s, and the cause is unknown.

## New seeds, and every router signing on aged tables

The manual has these runs. Three expectations were wrong:

- **Seed 1 is not typical.** All earlier runs used it. On two of three new seeds, v0.2.0's worst key takes 2.3 and 3.3 s instead of 10. The control
  path alone takes 1.0 to 1.5 s, so a fifth of that is out of reach there.
- **Ageing doubles the memory when every router signs**, from 239 to 475 GB: it leaves 1.9 billion stored signatures. Rolling all keys returns
  140 GB of that. Merging single-prefix attestations in the background would bound it, at the price of a permanent small storm. It was not built.
- **All keys cost twice the CPU time on aged tables**: 7,100 to 8,100 s in the routers, against 3,600 s on fresh ones. On 128 cores that alone is 55 to 64 s.
  The aged labs were not profiled, and the fullest host had 2 GB of memory left.
