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

One run, at the commit before the changes below. Times are seconds from the request. The single emergencies are the median of three. The audit passed without a warning.

| Job and phase | Routers | 50% | 90% | Last | Shares | What the hosts do, or wait for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **Worst key**, 37 million routes. Revoked after **3.53** (3.35 to 4.28); limit 0.4 | | | | | 20 / 3 / 0 / 12 / 65 | | |
| Publish, key at the routers, stage gate | | 0 | 0 | 0 | | The standby is staged. | |
| Switch | 1 | | | 0.02 | 8 / 0 / 0 / 10 / 83 | The CA calls its router. | |
| Re-sign | 2,881 | 0.81 | 1.41 | 2.70 | 35 / 3 / 0 / 14 / 47 | Each hop waits for the one before. A router's time is 19% ECDSA, 25% garbage collection and 13% scheduling. | Waiting for others: its host was 44% idle, and it had a median router's work. |
| First probe round ends | 1 | | | 2.81 | 8 / 1 / 0 / 10 / 81 | The last re-sign | |
| Drain gate | 1 | | | 3.34 | 12 / 3 / 0 / 12 / 73 | The second round, through one leader and every cache | The busiest federation host lost 30% to the hypervisor. |
| Revoke | 1 | | | 3.53 | 43 / 6 / 0 / 16 / 35 | The commit, while every router already applies the record | |
| Purge | 3,600 | 3.50 | 3.72 | 4.50 | 48 / 9 / 1 / 16 / 27 | Every cache validates, and every router copies its key list for three caches. | A slower machine: 54% stolen, 7% idle |
| **Minor key**, 16,000 routes. Revoked after **1.91** (1.79 to 3.22); limit 0.24 | | | | | 24 / 4 / 0 / 12 / 60 | | |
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

The limits count a round trip as 30 ms. An fsync takes under 1 ms here, and no job had more than 1% on disk.

| Job | Count | Limit, s |
|---|---|---|
| Minor key | Eight round trips: three for six hops of re-signs, one for the answers, two for the second round, two for the commit with its two fsyncs | 0.24 |
| With a new key | Five more: two for the commit, two for the caches' reads, one for the reports | 0.4 |
| Worst key | The same eight, and about 90 CPU s of ECDSA (19% of the routers' 470) on 496 cores. Its 340 MB are 5 MB for each host. | 0.4 |
| Federation-wide | Each cache reads about 16 MB, which is 4 s from five replicas at 10 Gbit/s, and checks 17,000 RSA signatures (1.6 s on all cores). The routers' ECDSA is about 1.5 s. | 7 |
| Ordinary update | Six hops, of which three in four cross sites | 0.07 |
