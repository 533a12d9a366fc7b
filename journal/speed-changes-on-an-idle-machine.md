# The speed changes since v0.4.0 on an idle machine

Each pair of commits ran in turn, three times and without a warm-up, on an idle machine with 32 virtual AMD EPYC cores that lack IFMA. Its host was shared.

## 38c6030f against v0.4.0

```sh
pathseal bench storm --seed 71104
pathseal bench control --scale 0.25 --skip all-keys,restarts --idle 5s --rollovers 3 --seed 71105 --json
```

Every run passed. `bench control` had 388 members and 900 routers.

| Measure | v0.4.0 | 38c6030f | Result |
|---|---|---|---|
| Storm: re-sign, s | 0.419, 0.356, 0.372 | 0.452, 0.362, 0.361 | No gain |
| Storm: CPU s | 8.01, 7.10, 7.29 | 8.36, 7.10, 7.19 | No gain |
| Storm: update p99, ms | 24.5, 22.5, 20.3 | 29.1, 20.7, 21.8 | No gain |
| Storm: RSS of all routers, GB | 3.2, 3.1, 3.1 | 3.6, 3.7, 3.6 | **16% worse** |
| Order: last revocation, s | 12.1, 13.1, 11.3 | 9.7, 9.1, 9.8 | 20% less |
| Order: the median member's last revocation, s | 8.6, 9.3, 6.8 | 6.7, 7.4, 7.5 | Within the range |
| Order: leader, CPU ms for each router | 20, 20, 18 | 14, 13, 14 | 30% less |
| Order: follower, CPU ms for each router | 15, 16, 14 | 8, 8, 9 | 47% less |
| Order: follower, MB written for each router | 1.0, 1.0, 1.0 | 0.4, 0.4, 0.4 | 60% less |
| Emergency: median, s | 0.47, 0.60, 0.52 | 0.32, 0.31, 0.32 | 39% less |
| Emergency: leader, CPU s | 0.56, 0.67, 0.51 | 0.49, 0.53, 0.58 | Within the range; the target of 0.3 is **missed** |
| Emergency: follower, CPU s | 0.29, 0.33, 0.29 | 0.24, 0.22, 0.25 | 19% less |
| Scheduled rollover: median, s | 0.63, 0.64, 0.54 | 0.36, 0.33, 0.34 | 46% less |
| Idle: an ordinary member's cache, CPU ms a second | 0, 0, 0 | 6, 5, 6 | **Worse** in these 5 s; not traced |

The added RSS, about 21 MB for each router, fits the larger garbage allowance of b016f654. That is inferred: the storm did not run on that commit and its parent.
v0.4.0's second run of `bench control`, its slowest, waited 43 CPU s for its host, and the others 3 to 15.

## Each change against its parent

```sh
go test ./internal/report -run XXX -bench OrderEvidence -benchtime 1x
go test ./internal/router -run XXX -bench FederationEmergency -benchtime 1x
go test ./internal/router/view -run XXX -bench AdoptOneRollover
go test ./internal/crypto/p256 -run XXX -bench VerifyNewKeys -benchtime 5x
```

Up to seven of these ran side by side, each pinned to its own cores: two for `OrderEvidence`, and four for the others. The parents of d1c6bfdf and c12381af got that commit's benchmark file,
the first with its own `normalizeAnswers`. The figures of `FederationEmergency` are for each router, summed over the four phases.

| Commit | Measure | Parent | Commit | Result |
|---|---|---|---|---|
| d1c6bfdf, gates on bit sets | `OrderEvidence`, s | 23.8, 18.9, 23.7 | 7.0, 7.5, 7.1 | 70% less |
| 91a839ca, cheaper probes | `FederationEmergency`, CPU ms | 2,073, 1,965, 2,023 | 2,062, 2,029, 1,998 | No gain |
| | Allocated MB | 292, 290, 291 | 260, 261, 261 | 10% less |
| | The whole benchmark, s | 57.4, 57.4, 57.6 | 53.5, 54.2, 54.2 | 3 s less |
| 5a53ab5c, the pace of reports | `FederationEmergency`, CPU ms | 1,649, 1,608, 1,585 | 1,608, 1,606, 1,583 | No gain |
| | Allocated MB | 218, 219, 220 | 208, 209, 209 | 5% less |
| 8ccd7e47, incremental views | `FederationEmergency`, CPU ms | 2,104, 1,908, 1,959 | 1,884, 1,891, 1,830 | 4% less, which is less than the parent's range |
| | Allocated MB | 261, 261, 259 | 220, 219, 219 | 16% less |
| | `AdoptOneRollover`, ms | 9.00, 8.86, 9.08 | 0.098, 0.097, 0.093 | A 92nd, but [without the peers' lists](incremental-views.md#own-gains) |
| d32225e4, one object for each key | `FederationEmergency`, CPU ms | 1,855, 1,746, 1,833 | 1,773, 1,733, 1,715 | 5% less, which is less than the parent's range |
| | Allocated MB | 219, 219, 220 | 216, 214, 215 | 2% less |
| b016f654, the collector's pace | `FederationEmergency`, CPU ms | 1,701, 1,670, 1,628 | 1,721, 1,764, 1,683 | **3% worse,** which is less than the parent's range |
| c12381af, first tables together | `VerifyNewKeys`, CPU µs for each signature | 13.0, 11.6, 14.0 | 11.4, 12.6, 11.6 | Within the noise |
| | Allocated MB | 17.6, 17.5, 17.5 | 7.7, 7.7, 7.7 | 56% less |
| d8bec53d, eight windows | `VerifyNewKeys`, CPU µs for each signature | 11.5, 10.8, 12.6 | 10.5, 11.1, 10.6 | Within the noise |
| | Allocated MB | 7.7, 7.7, 7.7 | 15.1, 15.1, 15.1 | **Twice as much** |

## Not measured

- cde980a1: `BenchmarkApplyOnePublication` did not build, because the measured copies of both commits lacked `simulation/`.
- a79d001f, f62d5bcc and the other [changes to caches and replicas](incremental-caches.md) by themselves. `bench control` above includes them.
- 1d8be6db, the [postponement before the probes](order-resigns.md).
- b016f654 with one router in the process, where [its gain](incremental-views.md#own-gains) was found. The benchmark's six routers share one heap.
- The two changes to the key tables with IFMA.
