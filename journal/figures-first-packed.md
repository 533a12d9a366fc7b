# The first figures of packed signatures

The manual had these before the work on [fan-out](packed-fan-out.md), [the table](packed-table.md), [single updates](single-updates.md)
and [the control path](control-path-at-scale.md).

## 16 hosts

`pathseal bench storm --lab` on 16 virtual machines of 8 AMD EPYC cores with AVX-512 IFMA, in four sites with round trips of 20 to 40 ms:
24 signing routers, 950,000 prefixes, aged tables, the worst key and 1,000 ordinary updates a second. A cell lists three seeds.
This release is commit 306c91e. It ran on the same hosts and seeds as v0.2.0, but later. Times and traffic are of the first
rollover; packed ran five, and its p99 is of all five. Every audit passed.

| Measure | Packed | BGPsec | v0.2.0 | Targets: packed; BGPsec |
|---|---|---|---|---|
| Re-sign time, s | 1.69, 0.85, 0.83 | 7.3, 4.2, 4.8 | 5.8, 3.8, 6.5 | 1/10: **missed**; no worse: **missed** twice |
| Whole rollover, s | 2.9, 1.7, 1.5 | 8.5, 5.1, 5.8 | 6.5, 4.4, 7.4 | |
| CPU time, s | 21, 15, 17 | 159, 128, 150 | 146, 124, 163 | None; no worse: **missed** twice |
| Update p99 above idle (151 to 172), ms | 11, 7, 8 | 13, 9, 8 | 34, 31, 18 | 10: **missed** once; 25: met |
| Received bytes, MB | 117, 103, 127 | 3,049, 2,729, 3,856 | 2,975, 2,723, 3,788 | |
| RSS of all routers, GB | 4.7, 4.7, 5.0 | 9.6, 10.0, 11.1 | 9.8, 10.1, 11.1 | |
| `lab up`, s | 6.5, 7.0, 7.1 | 17, 19, 16 | 12, 17, 19 | |

The twelve later packed rollovers took 0.6 to 1.2 s. The [journal](federation-runs.md#the-storm-on-16-hosts) has the series of earlier commits.

Faults at the peak, at commit cebf3c6. Every audit passed.

| Fault | Measure | Packed | Standard format | Target |
|---|---|---|---|---|
| `--kill-router`, one seed | Re-sign time, s; update p99, s | 3.5; 2.6 | v0.2.0: 10.1; 4.4 | 1/5: **missed** |
| `--cut-off --fault-duration 5s`, with one host per site | Re-sign time, s | 6.2, 6.8, 6.9 | BGPsec, one seed: 20.2 | |

## One host with IFMA

Commit 306c91e, with each run on another of those hosts and a new seed. v0.2.0 was not run.

| Command | Measure | Result | Target |
|---|---|---|---|
| `bench crypto` | Verify, µs; multiple of `crypto/ecdsa` | 1.18, 1.20, 1.35; 47, 47, 46 | 40: met |
| | Sign, µs; multiple | 0.54, 0.54, 0.59; 46, 46, 49 | 20: met |
| `bench ingest` | Signed: multiple of the `crypto/ecdsa` ceiling | 19.4, 20.3, 28.2 | 20: **missed** once |
| | Signed: bytes per route | 500, 500, 502 | 500: **missed** once |
| | Aged: thousand routes per CPU second, packed; BGPsec | 226, 302, 282; 70, 70, 75 | 5 times: **missed** |
| `bench customers` | Packed rollover of a full table, s; CPU s | 14.5, 10.0, 7.0; 65, 48, 35 | |

## One machine

The machine has 32 virtual AMD EPYC (Zen 3) cores without AVX-512 IFMA, on a shared host; a `crypto/ecdsa` verification takes 81 µs.
A cell lists the three runs of one series, each on a new seed, with 950,000 prefixes
unless stated. This release and v0.2.0 ran in turn on the same seeds, and a ratio compares such a pair.

### Re-signing storm

`pathseal bench storm --rollovers 5` at commit f23fe39: 24 signing routers, the worst key, 1,000 ordinary updates a second.
Times and traffic are of the first rollover, the p99 is of all five, and v0.2.0 and `--fresh` ran one. Every audit passed.

| Measure | Packed | v0.2.0 | Ratio | Target |
|---|---|---|---|---|
| Re-sign time, s | 1.29, 1.21, 1.23 | 10.7, 10.8, 11.0 | 0.11 to 0.12 | 0.1: **missed** |
| CPU time, s | 27, 26, 26 | 262, 262, 270 | 0.10 | 0.05: **missed** |
| Update p99 above idle, ms | 21, 19, 17 | 46, 31, 34 | | 10: **missed** |
| Idle update p99, ms | 5.0, 5.3, 5.2 | 5.2, 5.1, 5.1 | | No worse than BGPsec (4.9, 4.2, 4.7): **missed** |
| Cores for the updates alone | 8.9, 9.6, 9.1 | 9.1, 9.5, 8.9 | | No worse than BGPsec (8.9, 8.4, 8.6): **missed** twice |
| Received bytes, MB | 100, 99, 107 | 3,654, 3,699, 4,000 | 0.03 | |
| RSS of all routers, GB | 4.7, 4.7, 4.8 | 10.4, 10.4, 10.9 | 0.44 to 0.45 | |
| Start of the lab, s | 4.7, 4.4, 4.4 | 28, 27, 28 | 0.16 to 0.17 | |
| `--fresh`: re-sign time, s | 0.94, 0.75, 0.75 | 10.4, 10.6, 10.8 | 0.07 to 0.09 | |
| `--fresh`: CPU time, s | 17, 15, 14 | 257, 259, 262 | 0.05 to 0.07 | |
| `--fresh`: update p99 above idle, ms | 24, 29, 32 | 27, 34, 26 | | |

The CPU time includes the ordinary updates, about 11 s of a packed storm. The twelve later rollovers took 1.1 to 1.8 s.

The standard format, with `--signature-format bgpsec`:

| Workload | Measure | BGPsec | v0.2.0 | Target |
|---|---|---|---|---|
| `--fresh --prefixes 300000`, the slot settings of commit 8d2cd22 | Re-sign time, s | 4.1, 4.4, 4.0 | 4.1, 4.1, 3.4 | |
| | CPU time, s | 92, 102, 91 | 89, 97, 83 | |
| | Update p99 above idle, ms | 16, 20, 17 | 60, 38, 24 | 25: met |
| Aged, commit f23fe39, which kept one slot | Re-sign time, s | 15.7, 18.1, 15.9 | as above | |
| | CPU time, s | 314, 321, 324 | | |
| | Update p99 above idle, ms | 10, 8, 11 | | 25: met |

A router on a saturated host now keeps at least two slots for bulk cryptography. The first series is the one that
[selected that number](router-storm.md); the figures of f23fe39 and 12d172c on this page are from before, with one slot.

### Other storms

`pathseal bench storm --prefixes 50000` at commit 2f20de4. The targets are for a full table, which was not measured; at this size
the ordinary updates are about half of a packed storm's CPU time. Every audit of these runs passed. Three runs with
`--max-set-size 1` were stopped by the time limit of the series, without a result.

| Measure | Packed | v0.2.0 | Ratio | Target |
|---|---|---|---|---|
| `--all-keys`: re-sign time, s | 0.84, 0.81, 0.86 | 1.88, 2.56, 2.09 | 0.32 to 0.45 | 0.1: **missed** |
| `--all-keys`: update p99, ms | 116, 91, 111 | 96, 135, 93 | 0.67 to 1.21 | 0.1: **missed** |
| `--kill-router`: re-sign time, s | 1.84, 1.77, 1.66 | 2.77, 2.21, 2.50 | 0.66 to 0.80 | 0.2: **missed** |
| `--kill-router`: update p99, s | 1.62, 1.46, 1.48 | 1.89, 1.54, 1.80 | 0.83 to 0.94 | 0.2: **missed** |
| `--max-set-size 6`: CPU time, s | 14.7, 15.2, 14.5 | 19.2, 20.6, 18.3 | 0.74 to 0.79 | 0.25: **missed** |

### 300 customers

`pathseal bench customers --prefixes 100000` at commit 12d172c. Three runs with a full table were stopped unfinished after 60 to 85 s.
On 32 Zen 5 cores with IFMA, the packed rollover of commit 306c91e took 1.2, 1.6 and 1.7 s, against 5.9, 5.1 and 5.1 s under v0.2.0.

| Measure | Packed | v0.2.0 | Target |
|---|---|---|---|
| Rollover, s | 7.5, 7.6, 7.0 | 8.4, 7.7, 7.7 | A ratio of 0.05: **missed** |
| Rollover: CPU time, s | 14, 14, 15 | 149, 153, 151 | |
| Rollover: output, GB | 0.48, 0.48, 0.48 | 3.4, 3.4, 3.4 | |
| First load, s | 15.9, 16.9, 16.1 | 9.5, 9.5, 9.1 | |
| First load: CPU time, s | 25, 27, 26 | 193, 194, 187 | |

### 500 peers

`pathseal bench peers` at commit 12d172c.

| Longest pause of unrelated updates, ms | Packed | BGPsec | v0.2.0 | Target |
|---|---|---|---|---|
| The provider closes or returns | 13, 14, 12 | 17, 14, 11 | 14, 15, 14 | 50: met |
| All peers close or return | 22, 26, 44 | 20, 23, 20 | 23, 25, 25 | 50: met |
| A ROA changes | 18, 22, 21 | 23, 25, 17 | 20, 17, 17 | 50: met |
| A key is revoked | 10, 9, 13 | 12, 11, 12 | 7, 10, 15 | 50: met |
| All sessions start on an empty table | 76, 98, 102 | 110, 94, 95 | 95, 59, 56 | 50: **missed** |
| Largest RSS, MB | 230, 235, 231 | 264, 264, 246 | 250, 250, 242 | 300: met |

### Ingest

`pathseal bench ingest --bird PATH` at commit 12d172c: one router, beside BIRD 2.0.12.

| Measure | Result | v0.2.0 | Target |
|---|---|---|---|
| Aged, packed: thousand routes per CPU second | 129, 135, 135 | | 5 times v0.2.0's BGPsec: **missed** (4.4 to 4.8) |
| Aged, packed: bytes per route | 211, 214, 213 | | 150: **missed** |
| Aged, BGPsec: thousand routes per CPU second | 29.7, 31.3, 31.0 | 29.5, 28.1, 30.9 | |
| Aged, BGPsec: bytes per route | 446, 439, 439 | 442, 437, 438 | |
| Signed: thousand routes per CPU second | 27.0, 28.3, 30.3 | 28.4, 27.9, 26.8 | |
| Signed: multiple of the `crypto/ecdsa` ceiling | 10.8, 11.4, 12.0 | 11.2, 11.3, 10.7 | 20: **missed** |
| Signed: bytes per route | 508, 509, 509 | 507, 506, 507 | 500: **missed** |
| Unsigned: CPU time, s | 0.65, 0.60, 0.57 | 0.51, 0.63, 0.58 | Half of BIRD's 1.44, 1.22, 1.26: met |
| Unsigned: bytes per route | 61, 62, 62 | 61, 60, 60 | Half of BIRD's 160: met |

### Cryptography

[`pathseal bench crypto`](../docs/cryptography.md#measure-a-machine) of v0.2.0; this release was not timed. A multiple compares with `crypto/ecdsa`.

| Measure | µs | Multiple | Target |
|---|---|---|---|
| Verify | 4.24, 4.15, 4.08 | 19.5, 19.8, 19.9 | 8: met |
| Verify with hints | 2.13, 2.11, 2.07 | | |
| Sign | 2.48, 2.56, 2.45 | 14.4, 14.3, 14.2 | 4: met |

## 950,000 prefixes on 16 hosts

Each host is a virtual machine with 8 AMD EPYC cores with AVX-512 IFMA and 32 GB. They form
four sites with round trips of 20 to 40 ms. The cycle is 10 minutes and the seed is 1. All traffic crosses the lab's
proxies and a user-space tunnel on the same cores, and the speed of such hosts varies by up to a factor of two.
RSS counts the executable once for each process.

The packed figures are from commit cebf3c6. Each column is one lab, and a cell lists its consecutive runs. The times are
[`bench emergency`'s](../docs/benchmarks.md#bench-emergency), or those of `rollover start --emergency --wait` for repetitions. Every audit passed.

| Measure | Packed, aged | Packed, fresh | v0.2.0, fresh | Target for packed, aged |
|---|---|---|---|---|
| `lab up`, until every router reaches every prefix, s | 48 | 49 | 86 | |
| RSS of all processes, GB | 143 | 125 | 178 | At most 200: met |
| Mean RSS of a legacy router, of a signing router, MB | 64, 100 | signing: 78 | 62, 168 | At most 100 for legacy: met |
| Emergency on the worst key, s | 3.1, 3.3, 3.3, 3.3 | 2.3, 2.7 | 9.7, 10.4, 11.0 | 1/5 of v0.2.0: **missed** |
| The routers' CPU time for it, s | 105 | 55, 64 | 576 | |
| Emergency on a minor key, s | 1.5, 2.2, 1.6, 1.3 | 1.3, 1.1 | 1.2, 1.0, 1.1 | |
| The 594 other keys at once, s | 16.0 | 12.0, 14.4 | 33.9 | 1/3 of v0.2.0: **missed** |
| An emergency on the minor key meanwhile, s | 4.8 | 4.7, 7.3 | 9.2 | Twice its time alone: **missed** |

The worst key, that of `r188`, is on 94.5 million received routes, three quarters of the signed ones.
About 106 routers share each host. A minor key's time is the control path: publication, views and reports.

### Every router signs

`lab init --all-signing` on the same hosts and commit: one packed lab of 2,548 processes, on fresh tables. Its audit passed.
The targets are for aged tables, which were not measured.

| Measure | Result | Target |
|---|---|---|
| `lab up`, s | 75 | |
| RSS of all processes, before and after the rollovers, GB | 240, 249 | 300 |
| Emergency on the worst key, s | 3.5, 6.2, 5.6 | 5: **missed** twice |
| Emergency on a minor key, alone and during the next row, s | 0.9, 113 | |
| All other keys at once, s | 156 | 60: **missed** |
