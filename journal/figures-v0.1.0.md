# The published figures of v0.1.0

The manual gave these until the router's redesign. They are the reference for its targets.

## Performance

These figures are from commit cfc0b37 on a virtual 32-core AMD EPYC (Zen 5, AVX-512 IFMA) with 128 GB.
Each cell lists every run, each on a new seed. The host is shared: `crypto/ecdsa`, the reference of the
targets, took 47 to 102 µs a verification in these runs, and all times vary with it. Benchmarks defines the
workloads, and the whole federation has the figures, plot and sizing model for 1,700 routers.

### Re-signing storm

`pathseal bench storm`: 24 signing routers, 950,000 prefixes, the worst key, 1,000 ordinary updates a second.

| Measure | Result | Target |
|---|---|---|
| Re-sign time, s | 8.6, 7.7, 9.1 | At most 10.7, 9.3, 10.4: 1.5 × CPU time / cores |
| CPU time, s | 228, 198, 222 | At most 405, 230, 252: 1/25 of `crypto/ecdsa` |
| p99 delay of ordinary updates, ms | 31, 33, 45 | At most 50, or 1% of the re-sign time |
| The same before the storm, ms | 6, 6, 30 | |
| Re-signed UPDATEs, millions | 19.9, 17.5, 17.8 | |

Other sizes and conditions, one run each on seed 77:

| Flags | Re-sign s | CPU s | p99 ms | RSS GB |
|---|---|---|---|---|
| `--prefixes 95000` | 0.8 | 19 | 30 | 2.6 |
| `--prefixes 950000` | 6.1 | 158 | 52 | 10.2 |
| `--prefixes 1900000` | 12.0 | 304 | 88 | 17.6 |
| `--all-keys` | 23.7 | 559 | 89 | 9.4 |
| `--kill-router` | 27.1 | 466 | 12,561 | 10.0 |

Every audit passed. Time and memory grow no faster than the table. The last two runs came when the host
was slow, and the first three when it was fast. With `--kill-router`, updates whose path crosses that router wait until it has
restarted and learnt the table again; its peers keep the earlier routes meanwhile.

#### Without IFMA, and against the baseline

The tag `baseline` is the first complete version, which uses `crypto/ecdsa`. It ran in turn with the commit
above on 32 Zen 3 cores, which lack IFMA: `bench storm --prefixes 95000 --seed 4242`.

| Version | Re-sign s | CPU s | p99 ms |
|---|---|---|---|
| `baseline` | 65.9, 47.9, 46.5 | 1,639; 1,260; 1,248 | 2,138; 1,808; 1,664 |
| Current | 3.2, 3.0, 2.9 | 75, 71, 70 | 20, 16, 14 |

Without IFMA the storm meets its time and delay targets, and takes 2.5 times its CPU target.

### Ingest

`pathseal bench ingest --bird PATH`: 950,000 routes through one router, beside BIRD 2.0.12.

| Measure | Result | Target |
|---|---|---|
| Signed: routes per CPU second | 71,400; 81,700; 85,800 | |
| Signed: multiple of the `crypto/ecdsa` ceiling | 21.3, 21.0, 22.6 | At least 20 |
| Signed: elapsed time, s | 3.8, 3.3, 3.2 | |
| Signed: bytes per route | 490, 492, 490 | At most 500 |
| Unsigned: CPU time, s | 0.47, 0.46, 0.34 | Half of BIRD's 1.19, 1.52, 1.08 |
| Unsigned: bytes per route | 56, 56, 56 | Half of BIRD's 161, 160, 160 |

With `--roas` the router also holds 950,000 ROAs and validates every origin:

| Workload | CPU s | Bytes per route |
|---|---|---|
| Signed | 16.15, 17.33, 21.79 | 506, 504, 504 |
| Unsigned | 1.17, 1.59, 1.32 | 122, 119, 122 |

### Cryptography

`pathseal bench crypto`, six processes at once. `GODEBUG=cpu.avx512f=off`
selects the second backend. A multiple compares with `crypto/ecdsa`.

| Measure | `avx512-ifma` | `amd64-adx` | Targets |
|---|---|---|---|
| Verify, µs | 2.21, 2.03, 2.17 | 5.67, 5.58, 5.46 | |
| Verify, multiple | 43.5, 46.8, 46.2 | 10.9, 11.0, 11.2 | 40 and 8 |
| Verify while tables are built, multiple | 39.5, 37.6, 35.2 | 6.0, 6.2, 6.0 | |
| Sign, µs | 1.26, 1.12, 1.24 | 4.91, 4.84, 4.84 | |
| Sign, multiple | 34.5, 39.1, 37.8 | 5.8, 5.8, 5.7 | 20 and 4 |

## The whole federation

The `norrland` preset is 1,994 processes: 1,700 routers (595 signing) with 5,368 BGP
sessions, 145 caches, 144 CAs and five replicas. Every router holds its own full table.

![Convergence, all keys due together, and memory under the automatic schedule](scale-v0.1.0.svg)

### 950,000 prefixes on 16 hosts

Each host is a virtual machine with 8 AMD EPYC cores (AVX-512 IFMA) and 32 GB. They form four sites with
round trips of 20 to 40 ms. The cycle is 10 minutes and the seed is 1. All traffic crosses the lab's proxies
and a user-space tunnel on the same cores, and the speed of such hosts varies by up to a factor of two.
RSS counts the executable once for each process.

| Measure | Result | Limit | Commit |
|---|---|---|---|
| `lab up`, until every router reaches every prefix | 73 s | | cfc0b37 |
| RSS of all processes | 161 GB | 400 GB | cfc0b37 |
| Mean RSS of a legacy router, a signing router | 52 MB, 158 MB | 100 MB for legacy | cfc0b37 |
| Signed best routes | 71.9 of 1,615 million: 4.5%, or 12.7% at signing routers | | cfc0b37 |
| Emergency on the worst key, with push, three runs | 17.7 s, 17.0 s, 16.5 s | 60 s | cfc0b37 |
| The same without push | 519 s | 25 minutes | 3ccb1f2 |
| All 595 keys due together | 48 s | | 1f75f05 before its rebase |
| An emergency on a minor key, started 2.5 s into that | 9.9 s; revoked before 158 of the 595 | | The same |
| Three key lifetimes of 240 s | 2,327 rollovers, no key overdue | | 2451f5e |
| Audit | 20 to 50 s | | |

An emergency is timed from its start at the CA to the report that the last router has purged the key.
No best route changed during one, and every audit in the table passed.

The worst key, that of `r188`, is on 94.5 million received routes. Replacing it takes 334 million
verifications, 14 million signatures and 1,140 CPU seconds, or 12 µs for each route. About 106 routers share
each host, so the hosts' cores set the time. Without push, the time depends on when each cache next polls.

The signed share is low because a route is signed only if its origin and every later hop sign. The worst
key is on three quarters of all signed routes, so its emergency cannot overtake a rollover of all keys:
it then took 47 s of their 50 s.

#### Fifty rollovers with stale caches

A third of the caches, including one of the two backups, read the repository only when their data was 1.5
cycles old. Ten updates a second withdrew, announced and prepended 1,000 prefixes. Ten keys rolled twice in
a row, and the 50 keys with the most routes rolled together when the caches were about 1.4 cycles behind.

The fifty finished in 78 to 80 s, as soon as the stale caches refreshed. The audit checked 655 million
transitions. No route became invalid or pending, and only the churned prefixes changed (commit ea8b94e).

#### Power loss and a partition

Four seconds after the same fifty keys had switched, one host lost power and a site of four hosts was cut
off, both for 285 s. That took away two replicas, both backup caches, the trust anchor and the worst key's
router. An emergency on the second-worst key then started on the majority side.

The emergency revoked its key at its 60-second deadline, which dropped the routes that could not be re-signed
across the partition. The scheduled rollovers waited, and finished after the faults ended. The audit checked
11.1 billion transitions (commit cfc0b37). P1, P3, P4 and P5 held. **P2 is not established for this run:**
70,072 transitions have no recorded cause. All concern prefixes of the networks that lost power, around the
time that their logs are missing, so the likely cause is churn whose records were erased.

### 95,000 prefixes on one machine

The machine has 32 cores and 128 GB. Other work used about a third of the cores (commit 1f75f05).

| Measure | Result |
|---|---|
| `lab up` | 52 s |
| RSS of all processes; threads | 65 GB; 17,300 |
| All 595 keys due together | 47 s, clean audit |
| An emergency on a minor key, started 3 s into that | 39 s; revoked before 47 of the 595 |
| One key lifetime of 6 minutes | Every key rolled, none overdue, clean audit; RSS from 65 GB to 64 GB |

The emergency gains little here, because each of its gates needs a report from 595 processes that wait for
the same cores.

### Memory fit over the 1,700 routers

Legacy: 42 MB + 11 bytes per received route (R² = 0.37, largest 119 MB). Signing: 85 MB + 500 bytes per signed route (R² = 0.9, largest 604 MB).
