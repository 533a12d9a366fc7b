# The published figures of v0.2.0

The manual gave these until packed signatures. It claimed to list every run, but omitted a set of re-sign times of 6.3, 15.3 and 14.0 s.

Each cell lists every run, each on a new seed, with 950,000 prefixes. Pathseal and v0.1.0 ran in turn.
Benchmarks defines the workloads, the whole federation has the figures for 1,700
routers, and Interoperability those for policy and kernel routes.

| Setup | Hardware | Commit |
|---|---|---|
| 16 hosts | 8 virtual AMD EPYC cores each, with AVX-512 IFMA, in four sites with round trips of 20 to 40 ms | 774f31a |
| IFMA | 32 virtual Zen 5 cores. The host is shared: a `crypto/ecdsa` verification took 70 to 103 µs in the storm runs. | 3246b88 |
| No IFMA | 32 virtual Zen 3 cores | 774f31a |

### Re-signing storm

`pathseal bench storm`: 24 signing routers, the worst key, 1,000 ordinary updates a second. Every audit passed.
A ratio compares with v0.1.0 on the same seed.

| Setup | Measure | Result | v0.1.0 | Ratio | Target |
|---|---|---|---|---|---|
| 16 hosts | Re-sign time, s | 4.6, 6.9, 5.7 | 9.5, 10.7, 15.2 | 0.37 to 0.65 | 0.25: **missed** |
| | CPU time, s | 163, 194, 172 | 268, 301, 317 | 0.54 to 0.64 | |
| | Update p99 above idle, ms | 19, 17, 26 | 12, 55, 91 | | 25: missed once |
| IFMA | Re-sign time, s | 7.8, 7.2, 8.5 | 9.9, 10.1, 11.1 | 0.71 to 0.79 | 0.4: **missed** |
| | CPU time, s | 172, 160, 183 | 239, 238, 259 | 0.67 to 0.72 | 0.4: **missed** |
| | Update p99 above idle, ms | 65, 74, 97 | 16, 14, 18 | | 25: **missed** |
| No IFMA | Re-sign time, s | 10.3, 10.5, 11.6 | 25.9, 26.7, 28.0 | 0.39 to 0.42 | 0.5 |
| | CPU time, s | 251, 255, 283 | 657, 680, 727 | 0.38 to 0.39 | 0.5 |
| | Update p99 above idle, ms | 34, 28, 26 | 10, 10, 9 | | 25: **missed** |
| | RSS of all routers, GB | 10.9, 10.9, 11.4 | 9.4, 9.6, 10.1 | | |
| | `--all-keys`: re-sign time, s | 20.8, 23.1, 22.4 | 70.9, 70.9, 74.7 | 0.29 to 0.33 | 1/3 |
| | `--kill-router`: re-sign time, s | 12.0, 22.9, 13.4 | 65.7, 53.7, 59.7 | 0.18 to 0.43 | 1/3: missed once |
| | `--kill-router`: update p99, s | 2.9, 7.3, 8.4 | 12.3, 13.4, 17.9 | 0.24 to 0.54 | 1/3: **missed** twice |

A storm has 17 to 21 million re-signs. Across hosts, the slowest host sets the time. `--kill-router` selects the busiest
router, which was a different one in the two versions on each seed. Updates whose path crosses it wait until it has learnt the table again.

### 500 peers

`pathseal bench peers`, IFMA, two runs. v0.1.0 ran once, on another seed and beside other work.

| Longest pause of unrelated updates, ms | Result | v0.1.0 | Target |
|---|---|---|---|
| The provider closes or returns | 13, 18 | 176 | 50 |
| All peers close or return | 21, 32 | 38,905 | 50 |
| A ROA changes | 15, 18 | 102 | 50 |
| A key is revoked | 15, 13 | 616 | 50 |
| All sessions start on an empty table | 56, 88 | 21,369 | 50: **missed** |
| Largest RSS, MB | 238, 242 | 1,400 | 300 |

### Ingest

`pathseal bench ingest --bird PATH`, IFMA: one router, beside BIRD 2.0.12.

| Measure | Result | Target |
|---|---|---|
| Signed: routes per CPU second | 42,400; 41,800; 42,700 | |
| Signed: multiple of the `crypto/ecdsa` ceiling | 15.5, 21.3, 14.8 | At least 20: **missed** twice |
| Signed: elapsed time, s | 5.7, 5.8, 5.7 | |
| Signed: bytes per route | 502, 499, 499 | At most 500: missed once |
| Unsigned: CPU time, s | 0.73, 0.71, 0.74 | Half of BIRD's 2.16, 1.64, 1.70 |
| Unsigned: bytes per route | 61, 61, 61 | Half of BIRD's 160 |

### Cryptography

`pathseal bench crypto` at commit 6e4847f. A multiple compares with `crypto/ecdsa`.

| Measure | IFMA | No IFMA | Targets |
|---|---|---|---|
| Verify, µs | 1.99, 2.02, 2.00 | 4.49, 4.59, 4.57 | |
| Verify, multiple | 48.1, 46.0, 45.2 | 19.2, 18.8, 18.8 | 40 and 8 |
| Verify while tables are built, multiple | 40.0, 38.7, 41.9 | 17.8, 16.3, 15.8 | |
| Verify with hints, µs | 1.32, 1.26, 1.22 | 2.18, 2.29, 2.23 | |
| Sign, µs | 0.94, 0.90, 0.86 | 2.50, 2.59, 2.57 | |
| Sign, multiple | 47.7, 47.3, 47.9 | 14.4, 14.2, 14.8 | 20 and 4 |
