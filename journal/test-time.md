# The time of `make test`, `make race` and CI

## Problem

`make test` was to take under 20 minutes on two cores, which have 2,400 CPU seconds in that time. It took over 55, and `scenarios` had never been seen to finish there.
`.ci/run` took 19 minutes on 32 cores, against a target of 15. `make race` failed on six cores.

All figures are from two pinned cores of a virtual machine whose other 30 were saturated, with the labs on tmpfs. The CPU time of one test varied from 12 to 21 s with that load.

## Where the time went

At 10718ff3, with builds on the same cores for part of the time:

| Part | Wall time (s) | CPU time (s) |
|---|---|---|
| Packages without labs | 1,003 | 1,274: `simulation` 504, `internal/ca` 155, `internal/ca/rollover` 84, compiler and linker 251 |
| Packages with labs, without `scenarios` | 1,407 | 1,262: `internal/lab` 198, `internal/repo` 186, the dashboard 150, the command line 125, the five benchmarks 384 |
| `scenarios` | Stopped after six minutes | 89 of its test functions used real processes, one lab at a time |

The guess that the labs mostly wait was wrong on two cores: the real ones used 0.9 of a core on average.
On virtual time a lab costs 3 to 4 CPU seconds to start, and 0.17 for each second after that. The profile is flat, and no function has over 4%.
In `router-killed`, 34,805 of about 48,000 HTTP requests were Raft messages: 630 a second, of which the periodic heartbeats explain 80. Most of the rest presumably confirm reads, such as 25 lease renewals a second.
They are about a third of the CPU time.

## Changes

| Change | Gain by itself |
|---|---|
| 75 more tests run on virtual time in `make test`. `make real-time` repeats them on real processes in CI, so CI loses no run. | They take 400 to 460 CPU seconds, and hold no lab slot. On real processes they take 1,090. |
| The two tests with wrong clocks use the simulator's wall clocks. | No third build of the standard library and the product |
| The tests on virtual time run at idle priority, from the start. | Both cores are 93% busy over the whole run. |
| The simulator takes RSA primes from a table, uses huge pages, and starts goroutines with 8 kB of stack. | `router-killed`: 12.6 and 13.6 CPU seconds against 16.1 and 17.0, side by side. The three were not measured apart; key generation had been 10% and stack growth 4%. |
| Two more packages without labs run at once, and `go test` leaves vetting to `make lint`. | 386 s against 723 s without `simulation`, but with a warmer build cache |
| CI runs lint, the cross build and the virtual tests beside the unit tests, and then the labs in three parallel jobs. The six-minute known issue starts first. | [Only the last is kept](#the-order-of-ci). |
| `make race` has the two stages of `make test`, and one test for two cores. `-short` runs 100 schedules of the rollover model instead of 1,000. | `internal/ca/rollover`: 386 s against 15 to 24 minutes |

`nice` alone gives no idle priority: with `sched_autogroup_enabled`, Linux divides the CPU between sessions first, and each lab's supervisor starts one.

## Result

**The target of 20 minutes is missed.** The build cache was warm.

| Run | Cores | Wall time | CPU time (s) | Outcome |
|---|---|---|---|---|
| `make test`, first version | 2 | 36 min 4 s | 4,074 | Passed |
| `make test` at ac077a34 | 2 | 34 min 17 s | 3,836 | Passed |
| `make race` at 08e4a816 | 4 | 21 min 57 s | 3,651 | Passed |
| `make race` at ac077a34 | 4 | Ended after 9 minutes | | One test of `internal/ca` failed, without a race |
| `make race` with that test corrected | 4 | 22 min 47 s | 3,846 | Passed |

The tests on virtual time alone take 2,020 CPU seconds, and the packages without labs about 700. So removing every real lab would not reach 2,400.
It takes fewer variants of the scenario files, or cheaper idle nodes.

`TestEmergencyRevokesTheDrainingKeyOfTheRoutersFormerName` failed in 9 of 60 loaded runs. Its mock routers reported no sessions, so the drain awaited none of them.
With a peer that reports its session, 144 runs passed. A second router without a session had not helped.

The moved tests passed seeds 1, 2 and 3, except one that found a new bug at every seed: the answer to an emergency waited for a deferred commit. A run on real processes had passed with that bug.

## The order of CI

One version of `.ci/run` ran lint, the cross build and the virtual tests beside the unit tests, and the labs in three jobs. In its only run, on 24 cores, a unit test with a real-time
limit of 8 s took 8.35 s; 190 repetitions passed, and the cause was not found. That version also did not call `make test`. So compilation ends before `make test` starts, and two jobs follow it, as before.

## Not done

- `TestCAKeysAreReplacedWhileEachRoleFails` starts one CA key rollover after another. On virtual time they take no time, and it had not finished after five minutes.
- The other packages' lab tests need a browser, a shell, signals or resource usage, or would save less than a second simulator build costs.
- Known primes in real processes would save an estimated 7% of the total, but the tested binary would not be the shipped one.
- Streaming the Raft messages instead of one request each is the only large gain that is left. It changes the replicas' transport, so it needs a design of its own.
