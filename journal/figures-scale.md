# Earlier figures of the whole federation

These stood in the manual until [the runs on the final code](where-the-time-goes.md). Each section names its commit.

## 2,500 networks on 67 hosts

The `continental` preset with seed 2 is 9,138 processes: 6,000 routers (3,600 signing), 1,567 caches, 1,566 CAs and five replicas.
Every router holds 1.5 million prefixes, and one island has 3,134 of the signers.
The hosts are as [below](#950000-prefixes-on-16-hosts). Five run only the federation's nodes, and about 100 routers share each of the others.
The tables were fresh. The last row is one run of a build close to commit ad465b4b, and passed its audit. The others are from one run at commit b199e71c, **without an audit**.

| Measure | Result | Target |
|---|---|---|
| `lab up`; RSS of all processes | 181 s; 954 GB | |
| Mean RSS of a legacy router, a signing router, a cache, a replica, MB | 83, 130, 144, 820 | 200 for a signing router, aged |
| Emergency on the worst key, until its revocation, s | 2.6, 3.4, 3.5 | 3: **missed** |
| The same on three minor keys, s | 1.8, 1.7, 2.4 | 0.5: **missed** |
| 73 scheduled rollovers under standing failures: median, slowest, s | 229, 278 | 3, 210: **missed** |
| 27 emergencies among them; five revoked on a stalled drain | 182, 276 | 3, 210: **missed** |
| Federation-wide emergency under standing failures: the median and the last answering member, s | 320, 332 | 120: **missed** |

**The size of the island is the first limit.** Its gates wait for every router of it that has just failed, and with 1% of 3,134 routers failing in turn
there always is one. Most of these rollovers finished only near the end of the failures, at 270 s.
In the federation-wide emergency a fifth of the members finished in about a minute. The large island's drains finished 50 to 110 s after the last failure.

```sh
pathseal lab init lab --preset continental --seed 2 --hosts "$HOSTS" --federation-hosts "$FIVE_HOSTS"
pathseal lab up lab --host "$(hostname)"                            # on every host, from a copy
pathseal bench failures --lab lab --rollovers 100 --duration 1m     # on one of them
pathseal bench failures --lab lab --federation-wide --duration 10s
```

## 420 networks

The `norrland` preset with seed 1 is 1,994 processes: 1,700 routers (595 signing) with 5,368 BGP
sessions, 145 caches, 144 CAs and five replicas. Every router holds its own full table.
Its figures are from commits before v0.3.0, and so from before the relay, the island gates and the CAs' logs.

### 950,000 prefixes on 16 hosts

Each host is a virtual machine with 8 AMD EPYC cores with AVX-512 IFMA and 32 GB. They form
four sites with round trips of 20 to 40 ms, and the cycle is 10 minutes. All traffic crosses the lab's
proxies and a user-space tunnel on the same cores, and the speed of such hosts varies by up to a factor of two.
RSS counts the executable once for each process.

The figures are `bench emergency`'s at commit b5d85d5. A cell lists the seeds 9711 to 9713. Each seed is another
topology, and ran on its own 16 hosts in turn with v0.2.0. v0.2.0's tables were fresh, which hardly changes its storm.
Every audit passed without a warning.

| Measure | Packed, aged | v0.2.0 | Target |
|---|---|---|---|
| Signed routes in all routers, millions | 39, 52, 96 | 40, 52, 96 | |
| `lab up`, until every router reaches every prefix, s | 52, 51, 49 | 74, 60, 79 | |
| RSS of all processes after the rollovers, GB | 133, 139, 136 | 137, 139, 144 | 200: met |
| Mean RSS of a legacy router, MB | 65, 66, 64 | 61, 60, 59 | 100: met |
| Emergency on the worst key, s | 2.0, 1.7, 2.5 | 2.3, 3.3, 9.0 | 1/5: **missed** |
| The routers' CPU time for it, s | 19, 24, 57 | 67, 127, 429 | |
| Emergency on a minor key, s | 1.5, 1.0, 1.2 | 1.0, 1.1, 1.4 | |
| The 594 other keys at once, s | 13.1, 7.2, 13.7 | 19.9, 16.8, 40.2 | 1/3: **missed** |
| An emergency on the minor key meanwhile, s | 5.0, 2.0, 4.5 | 9.5, 6.2, 15.2 | Twice its time alone: **missed** |

About 106 routers share each host. A minor key's time is the control path: publication, views and reports.

### Every router signs

`lab init --all-signing` on the same hosts, commit and seeds: a packed lab of 2,548 processes and 2.5 billion signed routes, on aged tables.
The second and third labs were not aged again between the worst key and all keys. Every audit passed without a warning.

| Measure | Result | Target |
|---|---|---|
| `lab up`, s | 91, 79, 97 | |
| RSS of all processes when converged, GB | 238, 239, 239 | 300: met |
| The same once aged; not read in the first lab | 476, 474 | 300: **missed** |
| The same after all keys have rolled | 325, 336, 336 | |
| Emergency on the worst key, s | 9.1, 5.8, 7.2 | 5: **missed** |
| Emergency on a minor key, s | 1.5, 1.5, 1.6 | |
| All other keys at once, s | 106, 119, 167 | 60: **missed** |
| An emergency on the minor key meanwhile, s | 15, 20, 18 | |

### Power loss and a partition

This run is from commit 774f31a of v0.2.0, in standard BGPsec.
The 50 keys with the most routes rolled together under ten updates a second. Four seconds after the first
switch, one host lost power and a site of four hosts was cut off, both for 285 s. That took away two replicas, both backup
caches, the trust anchor and the worst key's router. An emergency on the second-worst key then started on the majority side.

The audit passed without a warning, and all 51 rollovers finished. It checked 10.8 billion transitions in 104 s, and
traced 98.9% of them to an input. The power loss erased at most 3,500 router-seconds of logs, which it could not check.

| Cause | Route loss, router-prefix-seconds |
|---|---|
| The power loss and the partition | 2.9 × 10¹¹ |
| The emergency, which revoked its key after 77 s, when routes could not be re-signed across the partition | 2.0 × 10¹⁰ |
| Withdrawals in the churn | 3.0 × 10⁶ |
| The scheduled rollovers, or none | 0 |

### Reproduce

The commands need `jq`, and `pathseal` on the path. Several hosts explains the
start; `tc qdisc add … netem delay` gives the distance between sites. Allow 4 GB of disk on each host for the logs
of a partition.

```sh
pathseal lab init lab --preset norrland --hosts "$HOSTS"   # add --push=false for the slow emergency
pathseal lab up lab --host "$(hostname)"                   # on every host, from a copy
pathseal bench emergency lab                               # on one of them
scripts/scale-scenario.sh skew lab > skew.json
pathseal lab run lab --events skew.json
```

For the power loss, run the `storm` scenario of the same script,
record both faults, and apply them with a firewall rule and a hard reset.
Run `lab audit` again once `lab up` has returned on the restarted host: until then the audit skips its tables.

For the schedule, use `lab init --prefixes 95000 --key-lifetime 6m` and watch `lab status`. To make all keys
fall due together, run `pathseal schedule freeze --lab lab`, wait six minutes, and run `schedule resume`.
