# Figures from v0.2.0 to the batch signatures

This was the manual's page on performance until its figures were measured again. Those on 16 hosts and with IFMA were not repeated.

Benchmarks defines the workloads, the whole federation has the figures for 1,700
routers, and [Interoperability](performance.md) those for policy and kernel routes.

The figures are from the named commits. Those that compare with v0.2.0 precede v0.3.0, and have not been repeated on the current code.

A cell lists three runs, each on a new seed with 950,000 prefixes. That commit and the named release ran in turn on the same seeds and machines,
and a ratio compares such a pair. A storm has 24 signing routers, aged tables and 1,000 ordinary updates a second. Its times and traffic
are of the first rollover; on 16 hosts and with IFMA a plain packed storm ran five, and its p99 is of all five. Every audit passed.

## 16 hosts

`pathseal bench storm --lab` at commit b5d85d5, on 16 virtual machines of 8 AMD EPYC cores with AVX-512 IFMA, in four sites with round trips
of 20 to 40 ms. Each seed had its own hosts.

| Measure | Packed | BGPsec | v0.2.0 | Targets: packed; BGPsec |
|---|---|---|---|---|
| Re-sign time, s | 0.41, 0.84, 0.95 | 5.3, 8.1, 9.5 | 6.6, 3.6, 8.8 | 1/10: **missed** twice; no worse: **missed** twice |
| Whole rollover, s | 1.4, 1.6, 1.6 | 6.3, 9.3, 10.2 | 7.4, 4.7, 9.5 | |
| CPU time, s | 10, 12, 14 | 143, 154, 164 | 146, 125, 165 | None; no worse: **missed** once |
| Update p99 above idle (147 to 190), ms | -9, 10, 9 | 17, 15, 10 | 17, 38, 55 | 10: met; 25: met |
| Received bytes, MB | 90, 92, 100 | 2,951, 2,937, 3,205 | 2,963, 2,876, 3,194 | |
| RSS of all routers, GB | 4.6, 4.6, 4.7 | 9.9, 9.7, 10.2 | 9.8, 10.1, 10.5 | |
| `lab up`, s | 7, 7, 6 | 17, 19, 24 | 21, 19, 27 | |

The twelve later packed rollovers took 0.31 to 0.97 s. With one host per site, and a site cut off for five seconds at the peak
(`--cut-off --fault-duration 5s`), the packed re-sign took 5.9, 5.8 and 6.0 s.

## Rollovers under failures

`pathseal bench failures --duration 2m` at commit 025d4a68: 240 routers on a 32-core machine, two seeds, with a lab of each format side by side.
Every audit passed. The whole federation misses the median's target by far.

| Seconds to the acknowledged revocation | Packed | BGPsec | Target |
|---|---|---|---|
| Scheduled: median | 1.4, 1.5 | 1.5, 2.4 | 3: met |
| Emergency: median | 2.0, 1.1 | 2.3, 2.0 | 3: met |
| Scheduled: p99 | 118, 193 | 118, 193 | 210: met |
| Emergency: p99 | 98, 178 | 98, 178 | 210: met |

## One machine without IFMA

The machine has 32 virtual AMD EPYC (Zen 3) cores on a shared host.

### Re-signing storm

`pathseal bench storm` at commit e432cf06, in the packed format. The CPU time includes the ordinary updates. The benchmark turns
batch signatures on; a router has them off by default, as with `--batch-signatures=false`.
The [journal](resign-by-record.md) has the profiles.

| Measure | Batch signatures | Without | v0.3.0 | Target, with batch signatures |
|---|---|---|---|---|
| Re-sign time, s | 0.46, 0.34, 0.39 | 0.61, 0.61, 0.66 | 1.01, 1.11, 1.28 | 0.33: **missed** once (0.46, 0.31, 0.30) |
| CPU time, s | 7.8, 6.4, 7.6 | 13.1, 13.5, 15.2 | 22.0, 23.5, 28.3 | 0.3: **missed** once (0.35, 0.27, 0.27) |
| Update p99 above idle, ms | 38, 28, 34 | 18, 19, 22 | 29, 31, 40 | 10: **missed** |
| Idle update p99, ms | 6.2, 5.9, 5.8 | 5.3, 8.0, 5.0 | 8.5, 6.8, 7.0 | No worse: met |
| Received bytes, MB | 65, 58, 76 | 86, 82, 104 | 93, 90, 118 | |
| RSS of all routers, GB | 3.2, 3.3, 3.4 | 3.2, 3.2, 3.4 | 4.6, 4.6, 4.9 | |

### Other storms

With batch signatures, at commit e51b54e5, and e432cf06 for `--kill-router`.

| Workload | Measure | Result | v0.3.0 | Target |
|---|---|---|---|---|
| `--prefixes 100000 --max-set-size 6` | Re-sign time, s | 0.40, 0.35, 0.38 | 1.35, 1.02, 1.09 | 0.3: **missed** twice (0.30, 0.34, 0.35) |
| | CPU time, s | 7.9, 6.7, 7.6 | 30.4, 23.1, 25.0 | 0.3: **missed** once (0.26, 0.29, 0.303) |
| `--prefixes 60000 --max-set-size 1 --fresh` | Re-sign time, s | 0.53, 0.47, 0.54 | 1.79, 1.53, 1.54 | 0.3: **missed** twice (0.30, 0.31, 0.35) |
| | CPU time, s | 10.5, 9.6, 10.4 | 41.3, 34.4, 35.5 | 0.3: met (0.25, 0.28, 0.29) |
| `--prefixes 60000 --signature-format bgpsec --fresh` | Re-sign time, s | 0.80, 0.81, 1.29 | 1.23, 1.21, 1.30 | No worse: met |
| | CPU time, s | 18.6, 17.5, 22.6 | 27.2, 25.0, 27.3 | No worse: met |
| `--kill-router` | Re-sign time, s | 3.2, 3.2, 3.2 | 4.0, 3.9, 4.5 | |
| | Update p99, s | 2.2, 2.2, 2.1 | 2.6, 2.9, 3.0 | Half: **missed** (0.69 to 0.82) |

Against v0.2.0, on the full table and without batch signatures, at commit ddb2da2 and for `--all-keys` at b5d85d5:

| Measure | Result | v0.2.0 | Target |
|---|---|---|---|
| `--signature-format bgpsec`: re-sign time, s | 10.7, 10.2, 11.1 | 10.7, 9.5, 11.6 | |
| The same: update p99 above idle, ms | 16, 19, 15 | 35, 32, 34 | 25: met |
| `--all-keys`: re-sign time, s | 1.8, 1.7, 1.8 | 23.5, 19.4, 22.8 | 0.1: met |
| `--all-keys`: update p99, ms | 60, 62, 51 | 74, 65, 40 | 0.1: **missed** |

### Ordinary updates

The updates of [the storm above](#re-signing-storm) alone take 6.7, 6.6 and 7.6 cores, against v0.3.0's 10.0, 10.9 and 13.0. The target of half is **missed**.
The [journal](update-path.md) has the profiles.

### Memory

The mean RSS of a router of the `storm` preset, in turn with v0.3.0, on a machine with IFMA. The [journal](router-memory.md) has the parts and the costs.

| Measure | Packed | v0.3.0 | Target |
|---|---|---|---|
| 30 s after `lab age`, MB | 98, 100, 100 | 201, 193, 196 | Half: **missed** twice (0.52, 0.51) |
| The peak during it, MB | 153, 143, 159 | 203, 196, 199 | |

### 300 customers

`pathseal bench customers` at commit e432cf06. By default its provider signs each changed prefix by itself, as v0.3.0 does.

| Measure | Batch signatures | `--merged --batch-signatures=false` | v0.3.0 | Target, with batch signatures |
|---|---|---|---|---|
| Rollover, s | 1.3, 1.2, 1.3 | 1.8, 1.7, 1.8 | 3.6, 3.2, 3.6 | |
| Rollover: CPU time, s | 4.5, 4.0, 4.1 | 39, 38, 38 | 53, 49, 48 | 0.1: met |
| Rollover: output, GB | 1.6, 1.6, 1.6 | 1.8, 1.8, 1.8 | 1.8, 1.8, 1.8 | |
| First load, s | 18, 17, 15 | 8.9, 7.9, 8.5 | 17, 15, 14 | |
| First load: CPU time, s | 175, 152, 150 | 122, 114, 111 | 192, 179, 170 | |
| First load: output, GB | 27, 27, 27 | 5.7, 5.8, 5.7 | 29, 29, 29 | 0.25: **missed**; met only with `--merged` |

### 500 peers

`pathseal bench peers` at commit b5d85d5.

| Longest pause of unrelated updates, ms | Packed | v0.2.0 | Target |
|---|---|---|---|
| The provider closes or returns | 14, 13, 11 | 11, 18, 11 | 50: met |
| All peers close or return | 18, 17, 29 | 26, 38, 24 | 50: met |
| A ROA changes | 20, 16, 12 | 22, 20, 20 | 50: met |
| A key is revoked | 10, 7, 7 | 14, 11, 8 | 50: met |
| All sessions start on an empty table | 17, 19, 20 | 48, 50, 53 | 50: met |
| Largest RSS, MB | 234, 223, 230 | 257, 235, 258 | 300: met |

## One machine with IFMA

These figures are from commit 0c38544. `pathseal bench storm` ran on 32 virtual AMD EPYC (Zen 5) cores of a shared host.

| Measure | Packed | BGPsec | v0.2.0 | Targets: packed; BGPsec |
|---|---|---|---|---|
| Re-sign time, s | 0.85, 0.74, 1.03 | 6.5, 7.1, 8.0 | 5.9, 6.1, 7.0 | 1/10: **missed**; no worse: **missed** |
| CPU time, s | 17, 16, 20 | 148, 161, 179 | 136, 143, 161 | 1/20: **missed**; no worse: **missed** |
| Update p99 above idle, ms | 57, 28, 27 | 47, 53, 48 | 89, 104, 101 | 10: **missed**; 25: **missed** |
| Idle update p99, ms | 7.9, 12.3, 5.6 | 4.3, 3.5, 4.4 | 3.0, 4.7, 5.4 | No worse than BGPsec: **missed** |
| Cores for the updates alone | 9.3, 10.2, 8.7 | 7.9, 7.8, 8.6 | 7.8, 10.6, 11.6 | No worse than BGPsec: **missed** |

The following runs each had their own virtual machine of 8 AMD EPYC cores. There the longest pause of `bench peers` was 39, 23 and
81 ms (**missed** once), against 23, 21 and 50 ms in BGPsec and 86, 51 and 62 ms under v0.2.0.

### Ingest

`pathseal bench ingest --bird PATH`: one router, beside BIRD 2.0.12.

| Measure | Result | v0.2.0 | Target |
|---|---|---|---|
| Aged, packed: thousand routes per CPU second | 260, 308, 260 | | 5 times v0.2.0's BGPsec: **missed** (3.7 to 4.7) |
| Aged, packed: bytes per route | 214, 216, 214 | | 150: **missed** |
| Aged, BGPsec: thousand routes per CPU second | 69, 73, 62 | 70, 65, 61 | |
| Aged, BGPsec: bytes per route | 427, 443, 442 | 427, 442, 443 | |
| Signed: thousand routes per CPU second | 61, 67, 55 | 70, 69, 62 | |
| Signed: multiple of the `crypto/ecdsa` ceiling | 18.3, 21.8, 17.1 | 24.8, 20.2, 20.1 | 20: **missed** twice |
| Signed: bytes per route | 500.2, 499, 498 | 496, 497, 501 | 500: **missed** once |
| Unsigned: CPU time, s | 0.44, 0.56, 0.54 | 0.54, 0.49, 0.64 | Half of BIRD's 1.35, 1.71, 1.35: met |
| Unsigned: bytes per route | 62, 61, 62 | 62, 62, 63 | Half of BIRD's 160: met |

## Cryptography

`pathseal bench crypto`, on the 8-core machines and the one without IFMA. A multiple compares with `crypto/ecdsa`.

| Measure | With IFMA: µs; multiple | Without | Targets |
|---|---|---|---|
| Verify | 1.40, 1.53, 1.50; 49 to 51 | 4.25, 4.25, 3.92; 19 to 21 | 40 and 8: met |
| Verify with hints | 1.00, 1.03, 1.02 | 2.26, 2.24, 2.18 | |
| Sign | 0.65, 0.69, 0.68; 50 to 52 | 2.51, 2.49, 2.44; 14 | 20 and 4: met |
