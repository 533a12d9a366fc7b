# Where the time goes

## The question for many machines

One machine holds a tenth of the `continental` preset, and has no distance between sites.
**At 2,500 networks, 6,000 routers and 1.5 million prefixes, on sites 20 to 40 ms apart, which phase of a rollover takes the time, are the hosts computing, sending, on disk or
waiting meanwhile, and why are the last routers last?** The same runs answer the [question of the drain's scope](drain-scope.md#the-question-for-many-machines).

## Method

`bench timeline` takes each phase's times from the CAs' event logs and the routers' transition logs, and corrects them by each host's measured clock offset.
Every host samples `/proc` and its daemons' CPU clocks every 20 ms. The lab is the full `continental` preset with seed 2, fresh tables and default timers: 9,138 processes on
67 virtual machines of 8 AMD EPYC cores, in four sites 20 to 40 ms apart. Five run the federation's nodes, and about 100 routers, 25 caches and 25 CAs share each of the others.

A **share** is the percentage of the 496 cores of those 62 hosts, from the previous phase's 90% to this phase's: computing (the daemons, with their system calls) / sending (all other CPU time:
the lab's proxies, a user-space tunnel and the network stack) / on disk / stolen by the hypervisor / idle. The machines are the routers; a phase of the CA has one time for each key.

## The first table

One run, at a commit close to 9ed18d68. Times are seconds from the request. The single emergencies are the median of three. The audit passed without a warning.

| Job and phase | Routers | 50% | 90% | Last | Shares | What the hosts do, or wait for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Worst key**, 393 million re-signs. Revoked after **3.53** (3.35 to 4.28); limit 0.27 | | | | | 20 / 3 / 0 / 12 / 65 | | |
| Publish, key at the routers, stage gate | | 0 | 0 | 0 | | The standby is staged. | |
| Switch | 1 | | | 0.02 | 8 / 0 / 0 / 10 / 83 | The CA calls its router. | |
| Re-sign | 2,881 | 0.81 | 1.41 | 2.70 | 35 / 3 / 0 / 14 / 47 | Each hop waits for the one before. A router's time is 19% ECDSA, 25% garbage collection and 13% scheduling. | Waiting for others: its host was 44% idle, and it had a median router's work. |
| First probe round ends | 1 | | | 2.81 | 8 / 1 / 0 / 10 / 81 | The last re-sign | |
| Drain gate | 1 | | | 3.34 | 12 / 3 / 0 / 12 / 73 | The second round, through one leader and every cache | The busiest federation host lost 30% to the hypervisor. |
| Revoke | 1 | | | 3.53 | 43 / 6 / 0 / 16 / 35 | The commit, while every router already applies the record | |
| Purge | 3,600 | 3.50 | 3.72 | 4.50 | 48 / 9 / 1 / 16 / 27 | Every cache validates, and every router copies its key list for three caches. | A slower machine: 54% stolen, 7% idle |
| **Minor key**, 393,000 re-signs. Revoked after **1.91** (1.79 to 3.22); limit 0.24 | | | | | 24 / 4 / 0 / 12 / 60 | | |
| Switch | 1 | | | 0.03 | 6 / 1 / 0 / 7 / 85 | | |
| Re-sign | 2,881 | 0.29 | 0.63 | 1.14 | 37 / 5 / 0 / 13 / 45 | **Not the re-signs:** ECDSA is 3% of a router. The next standby is published meanwhile; views are 24% and garbage collection 40%. | Waiting for others in two runs, a slower machine in one |
| First probe round ends; drain gate | 1 | | | 1.28; 1.74 | 10 / 4 / 0 / 14 / 72 | As above | The busiest federation host lost 46%. |
| Revoke | 1 | | | 1.91 | 51 / 5 / 0 / 14 / 30 | As above | |
| Purge | 3,600 | 1.89 | 2.08 | 2.72 | 49 / 8 / 0 / 12 / 31 | As above | A slower machine: 35% stolen, 9% idle |
| **Minor key with a new key** (`--all-keys`), one run. Revoked after **3.59**; limit 0.4 | | | | | 22 / 3 / 0 / 15 / 60 | | |
| Publish | 1 | | | 0.16 | 41 / 2 / 0 / 19 / 38 | The commit, while routers drop the discarded standby | |
| Key at the caches and routers | 3,600 | 0.31 | 0.58 | 1.12 | 52 / 6 / 1 / 16 / 26 | As in a purge | A slower machine: 62% stolen |
| Stage gate; switch | 1 | | | 1.23; 1.25 | 8 / 1 / 0 / 11 / 79 | That machine | |
| **Federation-wide emergency**, 7,200 keys, no faults, one run. Last key revoked after **413**; limit 7 | | | | | 66 / 8 / 0 / 9 / 16 | | |
| Publish | 3,600 | 9.6 | 21.3 | 26.5 | 53 / 8 / 0 / 14 / 24 | The replicas commit, and send each commit to 1,567 caches. The busiest was 12% idle. | Waiting for the replicas |
| Keys at the caches and routers | 3,600 | 29.8 | 34.1 | 48.2 | 65 / 9 / 0 / 11 / 15 | RSA verification is a third of a cache. | A slower machine: 50% stolen |
| Stage gate; switch | 3,600 | 56.0 | 62.8 | 68.5 | 61 / 9 / 0 / 12 / 18 | The slowest routers' reports | Waiting for others |
| Re-sign | 3,170 | 112 | 148 | **370** | 54 / 6 / 0 / 12 / 28 | Routers postpone re-signs for up to 30 s to merge them. | A slower machine (23% stolen), whose re-signs the next row's work starved |
| Drain gate | 3,600 | 271 | 387 | 412 | 72 / 8 / 0 / 7 / 12 | **Not the re-signs:** under 2% of a sampled host's routers. Each revocation gave every cache and router a new view, and each probe a new list. | Waiting for that machine |
| Revoke; purge | 3,600 | 271; 413 | 388; 414 | 413; 415 | 69 / 9 / 0 / 7 / 15 | | |
| **Single requests** | | Median | | Slowest 1% | | | |
| An ordinary update, from its origin to each router; limit 0.07 | 299,950 | 0.080 | 0.121 | 0.172 | 10 / 7 / 0 / 17 / 66 | The distance, over about six hops | Longer paths |
| 78 scheduled rollovers under standing failures, until the revocation | | 156 | | 210 | not sampled | Hold and restart timers of routers that have just failed | A fault |
| 22 emergencies among them | | 152 | | 210 | | The same | A fault |

The limits count a round trip as 30 ms. The counts of signatures are from the second run. An fsync takes under 1 ms here, and no job had more than 1% on disk.

| Job | Count | Limit, s |
|---|---|---|
| Minor key | Eight round trips: three for six hops of re-signs, one for the answers, two for the second round, two for the commit with its two fsyncs | 0.24 |
| With a new key | Five more: two for the commit, two for the caches' reads, one for the reports | 0.4 |
| Worst key | The same eight, and 8.5 million verifications and 0.95 million signatures at 1.5 µs on 496 cores. Its 340 MB are 5 MB for each host. | 0.27 |
| Federation-wide | Each cache reads about 16 MB, which is 4 s from five replicas at 10 Gbit/s, and checks 17,000 RSA signatures (1.6 s on all cores). The routers' 508 million verifications and 64 million signatures are 1.7 s. | 7 |
| Ordinary update | Six hops, of which three in four cross sites | 0.07 |

## Changes

Single emergencies mostly wait for a few hosts that are busy with new views. The federation-wide one is busy everywhere, with views and probes. So every change removes such work.

The budget allowed no full-size run for each. The own gains are `bench control --scale 0.08`, seeds 21 to 23, each commit in turn with its parent on four cores of a loaded machine.
That lab has 288 probes where the full one has 3,134, and its lightweight caches validate nothing.

| Commit | Change | Own gain |
|---|---|---|
| 601f8f7d | An order's revocation records wait for the paced read of their publication, at most 8 s, as scheduled ones do. They had bypassed that pacing. Any other revocation stays immediate. | **None shown:** a router's CPU time for each key of an order, 708, 704, 641 µs to 677, 662, 672. The pacing is 1.4 s at that size. |
| 9e6ca83c | An emergency publishes its next standby with the revocation, not during the re-sign. | For an emergency, CPU ms: a router 8, 7, 8 to 5, 5, 5; a cache 11, 9, 9 to 5, 7, 6; the leader 248, 216, 231 to 198, 210, 197 |
| 58aa69b6 | A cache exchanges 3,000 probes once a second, not every 0.4 s. | **None shown:** 666, 600, 640 µs to 831, 674, 556 |
| 5fbb1540 | A router's caches share one key list, and the union of their probes reuses its buffers. | `BenchmarkAdoptOneRollover`: 5.0 MB to 3.3 MB; 9.3, 9.1, 8.7 ms to 8.9, 9.3, 8.1 |

The second run still had a timer that published the standby after 3 s. It hit the worst key's second probe round, and e008c979 raised it to 10 s.
The price is that a second emergency within that time must publish and stage its key.
Delaying the caches' reads instead was rejected without being built: the probe and the publication reach a cache at about the same time.

## The second table

One run at 5fbb1540, on other virtual machines. The busiest federation host lost about half of its time to the hypervisor, against a third before. The limits are the same.

| Job and phase | Routers | 50% | 90% | Last | Shares | What the hosts do, or wait for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Worst key.** Revoked after **3.56** (2.75 to 4.40): no gain | | | | | 19 / 2 / 0 / 15 / 64 | | |
| Switch | 1 | | | 0.01 | | | |
| Re-sign | 2,881 | 0.63 | 1.14 | 2.38 | 29 / 1 / 0 / 16 / 54 | The previous hop | Waiting for others: 83% idle. In the other two runs its host lost 36% and 61%. |
| First probe round ends; drain gate | 1 | | | 2.51; 3.42 | 20 / 3 / 0 / 16 / 61 | The second round, and the timer's publication | The busiest federation host lost 55%. |
| Revoke | 1 | | | 3.56 | 40 / 2 / 0 / 18 / 39 | The commit | |
| Purge | 3,600 | 3.56 | 3.82 | 5.06 | 48 / 7 / 1 / 16 / 28 | New views | A slower machine: 41% stolen, 6% idle |
| **Minor key.** Revoked after **1.49** (1.37 to 1.57) | | | | | 18 / 2 / 0 / 15 / 65 | | |
| Re-sign | 2,881 | 0.18 | 0.42 | 0.77 | 19 / 2 / 0 / 16 / 62 | The previous hop | Waiting for others |
| First probe round ends; drain gate | 1 | | | 0.87; 1.36 | 11 / 3 / 0 / 15 / 71 | The leader and the federation's caches | Their busiest host lost 48%. |
| Revoke | 1 | | | 1.49 | 38 / 4 / 0 / 17 / 42 | The commit | |
| Purge | 3,600 | 1.53 | 1.79 | 2.95 | 49 / 7 / 0 / 15 / 29 | Two new views, since the standby now follows the record. **The last router is 0.2 s later than before.** | A slower machine: 50% stolen, 5% idle |
| **With a new key.** Revoked after **3.01** | | | | | 20 / 2 / 0 / 18 / 59 | | |
| Publish | 1 | | | 0.11 | 28 / 1 / 0 / 16 / 54 | | |
| Key at the caches and routers | 3,600 | 0.29 | 0.56 | 1.55 | 45 / 5 / 0 / 16 / 33 | New views | A slower machine: 70% stolen |
| Stage gate and switch | 1 | | | 1.62 | 12 / 1 / 0 / 18 / 69 | That machine | |
| **Federation-wide**, no faults. Last key revoked after **222** | | | | | 47 / 5 / 0 / 14 / 33 | Routers 42,000 CPU s (105,000 before), caches 9,300 (30,000) | |
| Publish | 3,600 | 8.3 | 15.7 | 18.4 | 55 / 6 / 0 / 13 / 25 | The replicas; the busiest was 9% idle. | A slower machine: 37% stolen |
| Keys at the caches and routers | 3,600 | 19.7 | 23.1 | 53.9 | 60 / 6 / 0 / 12 / 22 | Validation | A slower machine: 55% stolen, 2% idle |
| Stage gate; switch | 3,600 | 61.6 | 75.7 | 80.9 | 51 / 6 / 0 / 15 / 27 | That machine's reports, up to the 60 s timeout. **12 s later than before.** | The same |
| Re-sign | 3,170 | 129 | 144 | 167 | 40 / 4 / 0 / 15 / 41 | Presumably the postponement of re-signs; not traced | The same machine |
| Drain gate; revoke | 3,600 | 180 | 204 | 222 | 48 / 6 / 0 / 13 / 33 | Probe rounds. A router's time is 17% answers, 17% views and 31% garbage collection. | Waiting for others |
| Purge | 3,600 | 222 | 223 | 225 | 50 / 6 / 0 / 12 / 32 | | A slower machine |
| **Ordinary update**: median, 90%, slowest 1% | 299,950 | 0.098 | 0.147 | 0.213 | 12 / 5 / 0 / 22 / 61 | The distance. More was stolen than in the first run. | |

## The federation-wide emergency under faults

| Faults | Result |
|---|---|
| The standing failures, until 220 s | Of 1,320 answering members, 15% had their keys revoked within 26 s, half after 410 s and the last after 475 s. **That is worse than the 320 and 332 s of an [earlier run](figures-scale.md)**, on other machines and with other drain rules. The cause was not traced. |
| From 20 to 246 s, a site of 16 hosts is cut off, and a host of routers and one of a replica are without power | After 11 minutes routes were still queued, mostly on the host with the slowest purges. **The emergency stalled:** 2,592 of 7,200 keys were left after 22 minutes. All replicas were then restarted, still on the old build; another one led, and it finished 90 s later. |

In the second the leader, whose host lost 59%, **collapsed**. Its goroutine profile had 41,000 requests waiting for the networks' mutexes, and one CA's evidence was over four minutes old while most hosts were 80% idle.
A client repeats a request through another replica every 3 s and gives up after about 45 s, and a follower's stream carries no cancellation. So a leader that was 3 s late got up to five times the load, and served abandoned requests.
It now refuses a caller's further requests while one is a second overdue, which bounds the queue at about one per caller and path. **It has not run at full size,** only [at 300 networks](#the-refusal-on-real-processes).

**The second run has no audit verdict.** To save budget, one audit was to cover all of it. Its scan took six minutes, and its coordinator was then killed at 27 GB of RSS, on a host of 32 GB.
It holds every router's changes at once. The first run's audit took 276 s. Audit each job before the next, and a cut-off site from a host with more memory.

## What stands in the way of twice the limit

| Job | Over the limit | Obstacle | Measurement |
|---|---|---|---|
| Worst key | 13 times | A gate waits for the last of 2,881 routers, so for any slow host on a path. | 90% re-sign in 1.1 s and the last in 2.4 s, with the hosts 54% idle and then 82%. |
| Minor key | 6 times | The same, and every answer reaches one leader through three caches. | The second round takes 0.49 s against 0.06. A job costs the leader 3.3 to 3.7 CPU s and each federation cache 2.2. Followers would have to merge reports. |
| Any purge | | A router and a cache work on all keys for one change, and 125 of them share 8 cores. | The hosts are 56% busy and 15% stolen. A minor job costs all routers 250 CPU s, under 0.1 s each, which would not matter on machines of their own. |
| Federation-wide | 30 times | Every router answers every probe and follows every view: work that grows with the square of the federation. | 52,000 CPU s, against 1,700 of signatures at the limit |
| Standing failures | | A drain waits for the hold and restart timers of routers that have just failed, or routes would be lost. | 7 of 100 rollovers took under 10 s. The others ended in groups, at 181, 211 and 275 s. |

Also seen, and left: starved routers take their caches for overdue and open relayed sessions, until a federation cache refuses them at 8,192. The count of members that are `done` in
`rollover status --all` fell and rose, which is [since fixed](bugs/done-members-return-to-purging.md). Not run for lack of budget: BFD, aged tables, and the rollovers under standing failures on the second build.

## The refusal on real processes

A model review tried 698c0bdf against its parent, in the lab of `bench control --scale 0.12`: 184 or 183 members, 432 routers, 864 keys and one order.
The two builds ran at the same time, on two cores each of a loaded machine. The backlog is the number of goroutines in `dispatchRequest`, from a profile every 8 s.
The lightweight routers carry no routes, so there is no audit.

| How the leader was slowed | Build | Largest backlog | Median member; last key revoked, s |
|---|---|---|---|
| One core, stopped for 370 ms of every 400, until 110 s. **Both lost the leadership, so this compares nothing.** | Parent | 798 | 84; 108 |
| | Refusal | 266 | 76; 97 |
| Stopped for 85 ms of every 100; 177 members. The runs were in turn, and the machine's load rose fourfold in the parent's, **which lost the leadership**. | Parent | 383 | 154 keys left at 109 s, when the run ended |
| | Refusal | 589 | 59; 82 |
| 5 ms of sleep under the report server's mutex, until 130 s; seed 1 | Parent | 3,514 | **No active key by 130 s**; 244 keys left at 156 s, when the run ended |
| | Refusal | 814 | 92; 131 |
| The same until 150 s; seed 2, with the cores exchanged | Parent | 3,283 | **No active key by 150 s**, when the run ended |
| | Refusal | 759 | 81; 123 |

Stopping the process cost the leadership in three runs of four. So the other runs patched a sleep into `runLocked` in both builds, and kept their leaders.
Their build with the refusal also had the fix of the `done` count. The parent collapses as it did at full size, and the refusal prevents that: its backlog stays near one request for each caller and path.
It does not save connections. A refused repetition goes on to all other replicas at once, and the leader had as many descriptors, up to 1,520 against 1,527.

| Attempt to break it | Result |
|---|---|
| Starve a CA or cache for good | Every member finished in all five runs with the refusal. Only a request in progress causes refusals, and it is tracked after its body is read and before its response is written, so a slow client cannot prolong them. |
| Drop reports | Read, not run: after any error the cache marks all reports unsent, and repeats them within about 2 s. |
| Open a gate wrongly | Read, not run: a refusal changes no state and carries no evidence. It delays a cache's reports only while an earlier batch is queued, plus that pause. |
| One hosted member blocks another | The bound is per identity, and each hosted CA has its member's. With 125 hosted members and 10 ms of sleep, all were done after 33 s. No member flooded the leader in that run. |

The bound has a limit that was not run: a client gives up about 33 s after a request whose repetitions are refused, so a leader that needs longer for one request of every caller still answers nobody in time.

**Found and left.** The slow leader's own CAs, about 50 of 184, showed as `stopped_ca` for as long as it was slow. `describePresence` waits for the report server's mutex to list the external routers,
and so misses the 2 s timeout of the replica that asks. Such CAs [now count as unknown](bugs/paused-replica-hides-running-ca.md).

## The question for the third run

No full-size run has an audit verdict for an outage, and none ran with BFD, aged tables or all keys rolling. One machine has no sites to cut off and no power to lose.
**With the drain and the federation-wide emergency changed, which scale targets does the full preset meet with a passing audit, and what limits the others?**
A quarter of the preset on 17 hosts comes first. It asks only whether the lab, BFD and the audit survive a cut-off site and a power loss.

## The audit's memory and time

The changes were only part of the 27 GB. The coordinator also encoded the CAs' events, about 55 MB after one federation-wide emergency, once for each of 67 hosts at the same time.
It now sends all hosts the same compressed bytes. It keeps the changes in a temporary file, at about 7 bytes each, and traces eight prefix classes at a time on each core.
Tracing on the hosts would need an exchange between all pairs, and was not built: it is about a second of a quarter-size audit.

Two smaller changes save time. The periods in which faults cut routers off took 9 CPU seconds for each 1,000 faults, on one core and four times in a row; they now use all cores.
Prefix lookups, 15% of a profile, have keys of 8 bytes instead of 32. Neither was timed by itself. On a lab of 120 routers with 47 faults, the old and the new audit gave the same counts and loss times.

## A quarter of the preset

It had 1,500 routers and 375,000 prefixes on twelve hosts of 8 cores, and the federation on five of 4, which lost over half of their time to the hypervisor. Each row is one run. All took 93 core-hours.

| Job | Commit | Seconds until the revocation | Audit |
|---|---|---|---|
| Federation-wide | 0e2e6ea7 | Median key 110, last 157 | Passed, in 27 s and 0.27 GB |
| The same | 747fa6de | 34, 42. The routers' hosts lost 9% to the hypervisor instead of 19%. | Passed with the fourth row |
| The same, with a site cut off and two hosts without power from 15 to 245 s | 0e2e6ea7 | Median member 199, last 412 | **Failed** with 261,418 violations of P2, in 59 s and 0.33 GB. In the one that was traced, an UPDATE had been queued for 82 s against a settle time of 76 s. Routers have logged such backlogs since 7d7e5bf6. |
| The same | 747fa6de | 207, 334 | Passed. No backlog exceeded the settle time. It skipped the tables of a restarted host, whose `lab up` had not yet returned. |
| Standing failures with BFD: median and p99 | 7d7e5bf6 | Scheduled 12.3, 44; emergency 8.1, 18.6 | **Failed:** [BFD ended healthy sessions](bfd.md#the-workers-priority). |
| The same | b07f6103 | Scheduled 2.4, 10.7; emergency 2.2, 5.0 | Passed |
| An emergency on a minor key: alone; while 899 keys roll | b07f6103 | 0.38; 2.3 | Passed |

Ageing took 197 s, and a signing router then had 86 MB of RSS against 62 MB after the first start.

The second audit with BFD counted 3.3 million lost prefixes under `emergency`, although every emergency's drain was complete and no signing router's log has a rejected or pending route.
Presumably the label is wrong: a fault's change from a signed to an unsigned route gets it if a new emergency key of a network on the path arrived within the settle time. [Two such rules are fixed](bugs/audit-exempts-emergency-losses.md#the-label-of-33-million-lost-prefixes).

## The third table

One run at fc1710d3, on other virtual machines. Each federation cache now has a host of its own, so there are 69. The limits are the same, and the single emergencies are the median of three.
One audit covered this table and the first two rows of the next, and passed without a warning.

| Job and phase | Routers | 50% | 90% | Last | Shares | What the hosts do, or wait for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Worst key.** Revoked after **3.25** (2.51 to 3.36), against 3.56 | | | | | 20 / 2 / 0 / 13 / 65 | | |
| Switch | 1 | | | 0.01 | | | |
| Re-sign | 2,881 | 0.60 | 1.18 | 2.23 | 30 / 2 / 0 / 16 / 52 | The previous hop | Waiting for others: 57% idle. In the other two runs its host lost 60% and 39%. |
| First probe round ends; drain gate | 1 | | | 2.36; 3.04 | 16 / 3 / 0 / 14 / 68 | The second round | The busiest federation host lost 23%. |
| Revoke | 1 | | | 3.25 | 45 / 4 / 0 / 17 / 33 | The commit | |
| Purge | 3,600 | 3.21 | 3.54 | 4.67 | 54 / 9 / 1 / 15 / 21 | New views | A slower machine: 64% stolen |
| **Minor key.** Revoked after **1.22** (1.14 to 1.48), against 1.49 | | | | | 19 / 3 / 0 / 15 / 63 | | |
| Re-sign | 2,881 | 0.15 | 0.24 | 0.47 | 17 / 1 / 0 / 17 / 64 | The previous hop | Waiting for others: 77% idle |
| First probe round ends; drain gate | 1 | | | 0.71; 1.11 | 11 / 3 / 0 / 18 / 68 | The leader and the federation's caches | Their busiest host lost 40%. |
| Revoke | 1 | | | 1.22 | 20 / 4 / 0 / 14 / 62 | The commit | |
| Purge | 3,600 | 1.40 | 1.71 | 2.63 | 59 / 7 / 0 / 15 / 19 | New views | The same slower machine: 52% stolen |
| **Federation-wide**, no faults. Last key revoked after **174**, against 222 | | | | | 41 / 5 / 0 / 16 / 38 | Routers 26,500 CPU s (42,000 before), caches 8,000 (9,300) | |
| Publish | 3,600 | 6.3 | 13.2 | 15.5 | 56 / 7 / 0 / 14 / 24 | The replicas; the busiest was 15% idle. | That machine: 40% stolen |
| Keys at the caches and routers | 3,600 | 17.0 | 20.1 | 30.5 | 60 / 7 / 0 / 13 / 20 | Validation | That machine: 34% stolen, 2% idle |
| Stage gate; switch | 3,600 | 34.9 | 40.3 | 49.5 | 53 / 7 / 0 / 16 / 24 | The reports | Waiting for others |
| Re-sign | 3,170 | 62 | 75 | **133** | 41 / 4 / 0 / 16 / 39 | The previous hop | Another slower machine: 52% stolen, 4% idle |
| Drain gate; revoke | 3,600 | 103 | 153 | 174 | 33 / 4 / 0 / 18 / 45 | That machine's re-signs, and then 41 s of probe rounds | Waiting for others |
| Purge | 3,600 | 175 | 175 | 177 | 42 / 5 / 0 / 15 / 38 | | Waiting for others |

The single emergencies' gains are within the spread between runs. **A minor job now costs the leader more:** 4.3 to 5.7 CPU s against 3.3 to 3.7. A federation cache pays 1.2 to 1.7 against 1.6 to 2.3.
No profile was taken in this run.

## The third run under faults

| Job | Commit | Seconds until the revocation | Before | Audit |
|---|---|---|---|---|
| Standing failures. Scheduled drains skipped failed routers, as they now do only with `skip_hung_routers`. | fc1710d3 | 78 scheduled: median 14.7, p99 99.5. **22 emergencies: 229, 270.** | 156, 210; **152, 210** | Passed |
| Federation-wide under standing failures, which end at 220 s | fc1710d3 | Median answering member 293, last 319 | 410, 475 | Passed |
| Federation-wide, with a site of 16 hosts cut off and two hosts without power from 20 to 250 s | fc1710d3 | Median member 476, last 545. The last outside the outage took 505. | Stalled | **Failed** |

**The emergencies became slower.** Of 22, 15 ended at 271 to 273 s, when the failures did; 18 had ended by 211 s before. The leader failed twice in this run, and an election drops the sets of routers that a drain still awaits.

**The outage stalled nothing,** which is the first full-size evidence for 698c0bdf. But only 14% of the members finished before it ended. The sampled gates waited for the site's routers until about 210 s,
and then for over 100 others, among them silent ones. After the return, the hosts needed five minutes for 55 billion route changes. One session's backlog was 300 s, and four routers of the core held the last keys.

**Its audit found a real loss:** 208 violations of P2 in 92 billion transitions, 0.47 router-prefix-seconds in all. They are 105 prefixes at one router and 103 at another, all withdrawn by the same peer, and one was traced.
All are in a network of six signing routers in the cut-off site:

| ms | Event |
|---|---|
| 0 | The route of exit A becomes unsigned, because the cut-off routers lack a new key. |
| 7 | B selects its own shorter unsigned route, and advertises it to A. |
| 12 | B selects C's valid route instead, before it has sent anything to D. |
| 22 | A selects B's unsigned route and withdraws its own. `findExternalRoute` kept a best external route only beside a valid one, which is [fixed](bugs/full-mesh-loses-routes-in-downgrade.md). |
| 28 | D gets that withdrawal and has no route. |
| 32 | D gets C's route. |

83d13f0a keeps the best external route in that case too. It has not run at this size.

**The first audit of this run was killed at 28 GB.** The best external routes' updates had just been added to each router's summary, one entry for each prefix of the lab's start. No change could match them, and 86888a39 drops them.
The lab's supervisors still sent them, so both audits of that lab ran with an uncommitted filter of the same effect in the coordinator, which peaked at 18 and 7 GB. They took 189 s for 31 billion transitions and 304 s for 92 billion, against 276 s for 18 billion before.

## BFD at full size

A new lab at 4f9ec7f8 ran the same failures with BFD. The times are from the CAs' event logs: 78 scheduled rollovers took a median of 85 s and at most 412 s, and 22 emergencies 75 and 300 s.

BFD ended sessions without a fault 58 times during the job, although its workers had the higher priority. Three quarters of the ends of all such sessions were on two hosts, of which one also had disk writes of over 5 s.
The audit's table dumps ended 24 more, so it kept reading the tables again, and was stopped without a verdict. Its coordinator, without a filter, had then peaked at 2.2 GB.

**Not explained:** seven emergencies reached their timeout of 300 s while their drains counted one to three routes. No signing router's log shows a route that a key's removal then made unusable.
The scheduled rollovers' slowest third also ended late, up to three minutes after the failures. The leader had changed 15 s into the job, and this build lacked 8d3e2804.

Not run at full size, for lack of time and budget: standing failures with the default drain or with 8d3e2804, aged tables, and an emergency while all keys roll. All clusters took 708 core-hours.

## The question for the fourth run

Orders have [new gates](order-gates.md) since the third table, and no profile of that run exists. A lab on one machine has a tenth of the keys, so it shows a hundredth of the work that grows with their square.
**Which functions of the routers, caches, CAs and leader take the time of an order and of a minor key's emergency at full size?** The later runs ask which targets the changed system meets, with a passing audit.

## The fourth table

The profiles' answers are in [report-index](report-index.md) and the entries on views, caches and re-signs. Each row is one order without faults, on its own set of virtual machines.

| Commit | Hosts | Keys at the last router | Last switch | Last re-sign | Last revocation | Minor key | Worst key |
|---|---|---|---|---|---|---|---|
| cfd269f8, before the changes | With AVX-512 | 27 | 38 | 59 | 130 | 0.88, 0.93 | 1.84 |
| 5a53ab5c | Without it; one lost 48% of its time | 19 | 23 | 113 | 133 | 1.03, 1.12, 1.31 | 2.40, 2.71, 3.25 |
| 98efc664 | Without it; 3% stolen on average | 15 | 17 | 45 | **64** | 0.80, 0.82, 1.00 | 1.97, 1.97, 2.37 |

The hosts differ too much to credit any one change, and **single emergencies show no gain**. The last row's audit passed without a warning, in 50 s. Its phases:

| Job and phase | Routers | 50% | 90% | Last | Shares | What the hosts do, or wait for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Worst key.** Revoked after **1.97** | | | | | 27 / 4 / 0 / 2 / 66 | | |
| Re-sign | 2,881 | 0.66 | 0.81 | 1.25 | 48 / 6 / 0 / 3 / 43 | The previous hop | Waiting for others: 34% idle |
| First probe round ends; drain gate | 1 | | | 1.43; 1.83 | 16 / 3 / 0 / 2 / 79 | The second round | The busiest federation host lost 20%. |
| Purge | 3,600 | 1.92 | 1.97 | 2.23 | | New views | A slower machine: 26% stolen |
| **Minor key.** Revoked after **0.82** | | | | | 24 / 6 / 0 / 3 / 66 | | |
| Re-sign | 2,881 | 0.20 | 0.29 | 0.41 | 36 / 6 / 0 / 3 / 55 | The previous hop | Waiting for others: 69% idle |
| First probe round ends; drain gate | 1 | | | 0.54; 0.73 | 14 / 6 / 0 / 3 / 77 | The leader and the federation's caches | |
| Purge | 3,600 | 0.78 | 0.81 | 1.11 | | New views | A slower machine: 29% stolen |
| **Federation-wide.** Last key revoked after **64.2** | | | | | 57 / 8 / 0 / 3 / 33 | Routers 11,900 CPU s (26,500 in the third table), caches 6,000 (8,000) | |
| Publish | 3,600 | 2.3 | 3.9 | 4.8 | 68 / 9 / 0 / 2 / 20 | The caches' reads | A slower machine: 30% stolen |
| Keys at the routers | 3,600 | 6.9 | 9.6 | 14.9 | 66 / 8 / 0 / 2 / 24 | Validation | A busy machine: 3% idle |
| Stage gate; switch | 3,600 | 16.3 | 16.4 | 16.7 | 43 / 6 / 1 / 2 / 48 | That machine | |
| Re-sign | 3,170 | 35.0 | 42.2 | 44.8 | 59 / 8 / 0 / 3 / 30 | 250 million verifications, hop by hop | Waiting for others: 30% idle |
| Drain gate; revoke | 3,600 | 48.5 | 60.0 | 64.2 | 66 / 9 / 0 / 3 / 22 | Probe rounds, while the first revocations change every view | |
| Purge | 3,600 | 65.0 | 65.1 | 65.2 | 44 / 8 / 1 / 4 / 43 | | |

**The obstacles.** Routers and caches spend 17,900 CPU s on an order, which is 36 s of all 496 cores, so these hosts cannot reach 30 s without less work for each key at each cache and router.
A single emergency's re-signs end after 0.4 or 1.3 s, and two rounds of answers follow. They cost the leader 3.3 CPU s for about 15,000 requests; only followers that merge reports would bring that to 0.3.

| Job under faults | Commit | Result | Audit |
|---|---|---|---|
| Order under standing failures | 5a53ab5c | The median answering member 253 s, the last 276 s. Hung routers held the stage for 110 s, and the failures ended after 220 s. | **Failed**: 2,352 best routes changed without a recorded cause at the end of a retention. d1cc390e fixed that router bug. |
| The same | 98efc664 | The median answering member 239 s, the last 267 s. Four fifths of all members took over 232 s. | Passed without a warning, in 65 s |
| Order with a site cut off and two hosts without power, from 21 to 253 s | 5a53ab5c | Unaided: median 550 s, last 607 s, against 545 s before. 54 billion route changes saturated the hosts. | **Failed**: 283 violations, of which one was [traced to the audit](bugs/audit-drops-confirmation-before-backlog.md). It skipped 90 tables. Not repeated. |
| Standing failures with BFD, on hosts that lost 28% of their time | 3be54e02 | Median and p99: 78 scheduled rollovers 23 and 127 s, 22 emergencies 17 and 97 s. None of 1,368 ends of BFD sessions lacked a fault. | Passed |

**Two more orders in a row** on the lab of 98efc664 both ended, and the second took **111 s**: 70% of the members finished after 99 s. The budget ended during their audit,
so they have no verdict and no table, and the cause is unknown.

Not run at full size, for lack of budget: aged tables, a restart of all nodes during an order, and standing failures without BFD.
