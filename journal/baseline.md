# The baseline

The tag `baseline` is commit 13f594c1c148: the first complete system, with `crypto/ecdsa` behind the batch
interface. It already has the compact tables, the dirty sets and the reuse of verifications.

## 950,000 prefixes: no run of the baseline finished

The commit was tagged after a clean run at 5,000 prefixes, so that speed work could start, and the full
run was expected to take ten minutes. That guess was wrong: convergence alone verifies every hop of
every route, and of every route that is later replaced.

| Attempt | Outcome |
|---|---|
| 32 shared cores at low priority | Stopped by a 25-minute timeout at 21.2 of 22.8 million best routes |
| 32 idle Zen 3 cores, three runs | Each stopped at a 15-minute limit, after about 25,400 CPU seconds |

So the baseline has no re-sign time and no audit from `bench storm` at this size. The runs that alternated
with those three, at c98795f and without IFMA, each took 70 to 75 s from start to a clean audit:

| Re-sign s | CPU s | p99 ms | CPU time over its target |
|---|---|---|---|
| 23.5, 23.7, 24.8 | 643, 658, 677 | 49, 44, 54 | 2.08, 2.13, 2.18 |

## The same preset on 16 hosts

To get the full size at all, the `storm` preset (seed 1, 950,000 prefixes, `--direct`) ran as an ordinary lab
on 16 hosts of 8 cores with IFMA, 20 to 40 ms apart, without churn. `r3` rolled; one run each, both audits clean.

| Commit | `lab up` s | Its CPU s | Re-sign s | Its CPU s | RSS GB |
|---|---|---|---|---|---|
| 13f594c | 284.8 | 10,940 | 147.7 | 4,992 | 7.9 |
| cfc0b37 | 16.6 | 364 | 10.9 | 274 | 9.7 |

## 95,000 prefixes, in turn with cfc0b37

On 32 Zen 3 cores the baseline re-signed in 65.9, 47.9 and 46.5 s, and cfc0b37 in 3.2, 3.0 and 2.9 s. The host
was busy during the first run. All six audits were clean.
