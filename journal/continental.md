# The continental preset

The target is 2,500 networks, 6,000 routers and 1.5 million prefixes. [docs/scale.md](../docs/scale.md) has the results and the sizing model. Each figure here is one run.

## The preset

The other presets put 60% of the signers into the core's island and the rest into islands that do not border on it. With 60% of all routers signing, too few such
networks remain: a draw placed about 70% of the signers, and the generator retried for minutes. A core island of 90% alone did not help, because it then borders on nearly every network.
Keeping 15% of the providers legacy did. ASNs skip the reserved 65535.

## Lightweight members

A whole lab fits on one machine only at a tenth of the networks with 3,000 prefixes (932 processes, 31 GB of RSS).

| Option | Problem |
|---|---|
| Clients written for the benchmark | They would not follow the changes that the benchmark is meant to judge, such as fewer connections. |
| The real daemons in one process | Each cache validates and holds the whole repository: about 230 GB in all. |
| The real CA, the real cache without validation, and a router of only the RTR client and the key store (chosen) | The cache has one entry point that only the lab calls. Two ordinary members show what a single daemon pays. |

Only the second was sized, and neither of the first two was built. One artefact was taken for a finding: the lightweight router sent its details with every report, which was 15% of a federation cache's time.

At commit 0eaa1181, at load averages of 80 to 500:

| Scale; members | 0.1; 162 | 0.25; 411 | 0.25, ten years | 0.5; 743 |
|---|---|---|---|---|
| Leader: idle cores | 0.09 | 0.14 | 0.15 | 0.27 |
| Leader: CPU s and MB read per rollover | 0.33, 2.6 | 0.68, 5.9 | 0.53, 5.9 | 1.53, 14.6 |
| Leader's sockets; most at a replica in a simultaneous start | 627; 887 | 1,629; 2,640 | 1,767; 4,629 | 2,726; 3,636 |
| All keys at once: CPU s of the leader, of a federation cache | 5.6, 2.3 | 27, 15 | | 70, 56 |
| A follower's restart: s, MB | 0.3, 74 | 1.1, 145 | 6.0, 935 | 0.5, 185 |
| MB for each cache when all restart | 1.9 | 4.6 | 4.9 | 8.9 |
| Raft terms in a simultaneous start | 1 | 1 | 2 | 1 |

## The question for many machines

One machine has neither distance between sites, nor the routers' tables and the control plane at full size together.
**What breaks first when the lab runs across sites 20 to 40 ms apart, with the standing failures and a federation-wide emergency?**
A quarter of the preset on 13 hosts came first, because it shows most faults of the tooling at a fraction of the cost. All runs took 332 core-hours.

The quarter had 2,264 processes on eight hosts of six cores and five of four. An emergency took 4.3 s on the worst key and 2.0 s on a minor one, all keys 92 s, and an emergency meanwhile 20 s.
That audit passed. The federation-wide emergency that followed ran four hosts out of memory.

| In the order of appearance | Cause | Change |
|---|---|---|
| One host's supervisor did not start. | A port of the default range was in use there. `lab init` probes only its own machine. | None; `--ports` avoids it. |
| Signing routers grew from 109 to 186 MB. | Each RTR update pointed into its transfer, and that to the previous update: 80 to 120 MB of old key lists. No release had this. | The update is copied out. |
| A third of a router's time, while all keys rolled, was in its RTR sessions and views. | Work on all keys for each view | Revoked keys are removed in one pass: 1.5 ms to 0.25 ms for 7,200 keys. The copies of the key list remain. |
| The audit had not begun to read logs after three minutes, and was stopped. | It searched all 978 faults for each router, replica and period. | Faults are indexed by node. The next audit checked 11.6 billion transitions in 172 s. |
| Rollovers under standing failures took a median of 229 s. | Presumably one island of 3,134 routers, which always has one that has just failed. The holdouts were read only in the emergencies below. | **None.** |
| The log grew by 20,000 entries for 1,700 publications, followers lagged by 7,000, and the leader evicted Raft connections at its limit of 15,000. | Proposals timed out and were repeated. | Proposals are bounded, handshakes queue, and a replica's connections are never evicted. 50 s into the next order the log had 22,900 entries, against 42,700 after 60 s. |
| Three minutes after the last failure, the order still had 2,900 of 7,200 keys left, and finished about four a second. The run was stopped. | A restarted router asks for another wave of every probe, and its summary listed 64 such answers. Thirty routers that were idle held every other gate. | Up to 1,024 are listed: 1,450 keys in 27 s. No limit was rejected, because a returning site would then send 80 kB for each router, three times. |

The second order, with all of these changes, took 332 s and passed its audit. Its failures ended at 220 s. The changes were not measured one by one.

## Not explained, or not run

- A dead replica's clients all move to the next one, which then had 7,500 descriptors. In the second order one replica reached 14,242 and 3 GB.
- Encoding a merged RRDP delta for each cache was 32% of the leader's and 47% of a follower's CPU time in the first order.
- With the stored mirror, caches had 232 MB of RSS each after the start, against 144 MB before.
- The members that `rollover status --all` shows as `done` fell from 177 to 7 and rose again. The second order's run also had 30 scheduled rollovers that the benchmark did not request.
- The memory estimate for the full preset is 1,272 GB, against 954 and 1,090 GB of RSS on fresh tables.
- Not run at full size: aged tables, BFD, all keys on schedule, an order without failures, a power loss and a site that is cut off.

## What a 3 s median would take

A drain ends only when a wave has the answer of every router in the island. Two changes are possible, and neither is built or model-checked:

| Change | Expected effect |
|---|---|
| A router that has answered zero, and has been sent nothing under the key since, keeps its answer when it fails. | Only the routers that had failed at the switch hold the drain. That bounds it by the hold time, but among 3,000 routers some always have. |
| A silent router holds no drain; only the routes that reporting routers have from it do. | Seconds, except behind a failed transit router. A router that resumes within its hold time has `retired` routes until the re-signs arrive. It loses none, but the audit counts that label as a violation of P2, and an emergency ends it. |
