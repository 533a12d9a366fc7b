# What the bug fixes cost against v0.4.0

Both commits ran in turn on 32 otherwise idle AMD EPYC cores, without a warm-up. Every audit passed.

## `bench failures --duration 1m`, at d8e15757

Seconds to the acknowledged revocation, for 200 rollovers on 240 routers. One run per seed, v0.4.0 first.

| Seed | Scheduled median | Scheduled p99 | Emergency median | Emergency p99 |
|---|---|---|---|---|
| 71101 | 0.19, 1.50 | 99.9, 105.6 | 0.16, 1.36 | 101.4, 106.1 |
| 71102 | 0.12, 0.12 | 98.9, 98.9 | 0.13, 0.11 | 97.1, 97.1 |
| 71103 | 1.19, 0.78 | 88.3, 88.1 | 0.95, 0.48 | 87.7, 87.3 |

The slower medians of seed 71101 are unexplained, and were not repeated. v0.4.0's run of seed 71103 waited for its host's CPUs, so that row shows no gain.

## `bench storm` and `bench ingest` with `--seed 71104`, at bf310cd6

| Measure | v0.4.0 | Now |
|---|---|---|
| Storm: re-sign, s | 0.334, 0.484, 0.430 | 0.361, 0.382, 0.365 |
| Storm: CPU s | 6.70, 8.39, 7.99 | 7.14, 7.47, 7.26 |
| Storm: update p99, ms | 21.2, 22.7, 26.1 | 25.0, 26.6, 19.3 |
| Ingest, signed: CPU s | 34.77, 32.77, 32.18 | 32.00, 33.31, 30.97 |
| Ingest, aged BGPsec: CPU s | 32.24, 30.81, 30.16 | 31.36, 29.46, 28.94 |
| Ingest, aged packed: CPU s | 6.21, 6.51, 5.89 | 6.83, 6.26, 5.75 |
| Ingest, unsigned: CPU s | 0.60, 0.63, 0.61 | 0.65, 0.70, 0.62 |

Only the unsigned ingest is slower in all three pairs, by about 7%.
