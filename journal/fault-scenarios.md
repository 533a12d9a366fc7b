# Fault scenarios and the soak

## Problem

Daemons contain no fault hooks, yet a scenario must hit a rollover phase that lasts tens of
milliseconds, and forge an UPDATE that is wrong in exactly one way.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Source of the genuine route | The router's route API, which returns signatures | Watching the link: a converged link carries no UPDATE, and policy may withhold the prefix. |
| Ending a forgery | A withdrawal, then ROUTE-REFRESH to the sender. This re-signs that session's table for the family. | Injecting a saved copy, which could overwrite a newer re-sign and revive a drained key. |
| Altering an older hop | Sign the sender's hop again with its real key. | Leaving it broken: a receiver that checks only the newest hop would pass. |
| Observing a phase | Long-poll the CA. | Polling every 3 ms. |
| Topology | Nine routers in `scenarios/topology` | The `small` preset: 46 processes instead of 29, and names that depend on its generator. |

With push, a short phase can still end before the signal arrives. The deterministic simulations
cover exact interleavings.

## Can the scenarios fail?

Each gate was removed from `internal/rollover` in turn, and four scenarios were run with push.

| Gate removed | Result |
|---|---|
| Drain | `router-paused` fails with P2: a key was revoked while in use. |
| Staging | At first all four passed. |

The wrong guess was that back-to-back rollovers under cache skew exercise staging. A pending re-sign
keeps its verified predecessor, so nothing is lost unless a route changes at the switch. `cache-skew`
now discards the standby and changes a route at each switch. Without the gate it fails with P2, with
push on and off.

## Defects that random scenarios found

All four were false or missing audit evidence, not wrong routing.

| Symptom | Cause |
|---|---|
| P1: "signature does not verify" after quick rollovers | The transition log identified a path by attribute ID and key indexes. Both are reused, so it named an earlier key. |
| P5 after announcing another network's prefix | The audit expected an origin-invalid route to be usable. |
| P5: "no router originates the prefix" | The audit took an announcement before a restarted router's first session for a configured prefix. |
| A malformed forgery counted as accepted | Without an earlier route it left no record, and the genuine route arrived next. |

## Soak

Commit f8283e0, `lab soak --seed 2 --rollovers 10000 --faults 1000`, cycle 3 s, on 14 labs: ten with
the scenario topology and four `small` with 200 prefixes, half without push. It took 539 s on 32
shared cores, at load averages of up to 500.

| | Count |
|---|---|
| Requested rollovers completed, including repeats after a CA lost its disk | 8,036 scheduled, 1,987 emergency |
| Faults | 391 crashes, 255 partitions, 123 pauses, 116 stale caches, 87 forgeries, 28 replays |
| Checks of P1 to P5 | 632,744; 946,558; 159,004; 365,045; 816,561 |
| Violations and warnings | 0 |

An earlier soak (seed 1, 3,412 rollovers) had no violation either, but one round failed: an event
waited for the switch of an emergency rollover that finished without one. Random scenarios now set
`or_finished`.

The soak was repeated on commit cfc0b37 with seeds 7016 to 7031, on 16 machines of 8 cores. Each ran two labs
with the scenario topology and one `small` with 200 prefixes. Half of the 48 labs had no push. It took 244 s.

| | Count |
|---|---|
| Requested rollovers | 11,503 scheduled, 2,897 emergency |
| Faults | 529 crashes, 400 partitions, 165 stale caches, 162 pauses, 124 forgeries, 60 replays |
| Checks of P1 to P5 | 1,051,861; 1,451,974; 243,412; 493,664; 1,717,231 |
| Violations | 0 |
| Warnings | 1: a forged UPDATE left no record at its receiver (`no_effect`). The cause was not investigated. |

## Scenarios outside the promises

A model review wrote new scenarios from the file format. Two kinds failed for reasons in the lab:

- **Three replicas wiped or restored.** The repository rightly stayed down, but the 42-second scenario
  took 238 s to fail and then reported five P3 violations, although P3 covers only a minority. Failing
  sooner was the alternative. The run now applies `repo recover` instead, because that also tests the
  change of epoch in CAs, caches and routers. So that it cannot hide a wrong claim of lost disks, the
  soak sets `no_recovery` and the scenario test requires epoch 1 of all other files.
- **A mutation of an unsigned route with `expected: unsigned`.** The lab always invented signatures,
  so the receiver rejected the route and the audit reported P5. Both forms can now be injected.

Clock skew is tested with a binary whose `time.Now` is patched through `go build -overlay`. Time
namespaces do not shift the wall clock, and a static binary ignores libfaketime.

## Two cores

An idle scenario lab takes 0.4 core at three-second cycles, nearly half of it in the replicas, so the
test now runs one lab per core instead of two; no scenario changed. On two cores it took 17 minutes.
`cache-faults` and `forgeries` without push failed while another lab shared those cores: the replicas
lost their leader and views turned stale, which the audit reports as a warning. No promise was
violated, and both passed once that lab had stopped. The election timeout of 0.4 s was left as it is.

`bench storm` at 1,000 updates a second on one busy core delayed updates by 30 s at p99. That exceeds
the audit's settle time, so it reported the churn under P2. The allowance stays; the benchmark's test
uses 100 updates a second per core.

## Soak under the audit that traces causes

Commit 774f31a, seeds 8100 to 8115, the same 48 labs on 16 machines, 900 rollovers and 90 faults requested on each.
Fifteen machines passed with 13,629 rollovers, no violation and no warning. **The sixteenth failed** with 80 violations, all
emergencies later than their deadline (1.8 s at this cycle); the twelve that were read took 4 to 6 s. That machine's steal time was 45% of its busy
time, against 3 to 13% on the others, and it ran the soak at half their speed. It was not repeated.

## Two cores after that change

Commit 3246b88, with the tests of `scenarios` divided among ten machines of two cores: all passed but
`TestTakeoverAtEachMilestoneOfARolloverKeepsThePromises`, whose two labs shared the cores and revoked up to 7.6 s after a request. Before
the limit on concurrent labs, `emergency-interrupts` had failed in the same way, and a request that reached a CA just after its
lease had moved failed. The CLI now repeats that request. The other packages passed on two cores a few commits earlier,
apart from an outdated mutation. No whole `make test` has passed on two cores; it would take about 45 minutes.

## The takeover scenario on two cores

`perf` on one lab of that scenario, pinned to two cores, counted 56 CPU-seconds in 41 s: 1.4 cores on average, and 1.96 in the busiest
second. Two labs therefore need 2.8 cores. The profile is flat: 38% kernel, 12% the Go runtime's monitor threads, 6% TLS handshakes,
5% the replicas' commits, 5% the lab's proxies and 4% RSA key generation. Removing any of them would not fit two labs, so the
limit of one lab per two cores lost its minimum of two. No deadline, event or seed changed.

The key generation was on the critical path. Each change of role made a new publisher, and its first publication waited for a new
end-entity key. The process now generates one at its start and keeps it.

| On two cores of a machine with other load | Result |
|---|---|
| Two labs, before | Both failed; emergencies took up to 8.7 s against 1.8 s |
| Two labs, key generated in advance | Both failed, with up to 13.6 s |
| One lab, before | Passed (one run) |
| One lab, key generated in advance | Passed (six runs) |

## A read during a trust anchor's replacement

`TestCAKeysAreReplacedWhileEachRoleFails` once reported under P3 that a healthy replica served nothing. The trust material had changed
between the two requests of the audit's read, and the RRDP client took that for a failure of the replica. It now repeats the read.
No test forces that ordering.

## Soak with packed signatures and the ledger

Commit e418af9, seeds 9117 to 9128, on 12 machines of 8 cores with the same three labs each, and 900 rollovers and 90 faults requested on each.
A third of the 36 labs was packed, a third BGPsec and a third mixed; half of each had no push. It took 150 to 191 s, with steal time at 6 to 32% of the busy time.

| | Count |
|---|---|
| Rollovers, and faults | 10,934; 1,080 |
| Checks of P1 to P5 | 732,549; 1,050,775; 207,013; 581,472; 1,233,238 |
| Violations and warnings | 0 |

A rehearsal on one packed lab (seed 9000, 40 rollovers, 6 faults) passed too.

Smaller runs followed while the speed changes landed. An aged lab is `small` with 5,000 prefixes after `lab age`.

| Commit | Seeds | Labs | Rollovers, faults | Result |
|---|---|---|---|---|
| 9e4d10c, b417f6f, 10dc29e | 9202 to 9205 | Two at a time on four cores | 1,609; 160 | No violation or warning |
| 7a4d497 | 9206 and 9300 | The same, and an aged lab with 24 signers | 501; 50 | **Both failed**: six emergencies revoked after 4.0 to 6.4 s, against 1.8 s. |
| 7a4d497 | 9472 to 9475 | Four machines of 8 cores: the usual three labs, and six aged ones, half with route reflectors | 2,745; 270 | No violation or warning |
| fcd9d4b, with the race detector | 9310 | One | 100 requested; 10 | **Failed** under P3: a replica served nothing. No data race. |
| 7e8fd0f, likewise | 9310 | One | The same | No violation, warning or data race |
| d4b80a0, 8c65bd8, 0800988 | 9207 to 9209 | Two at a time on four cores | 1,212; 120 | No violation or warning |

The late emergencies were the checker's doing: it had started a build, and then the aged lab, on the four cores of the running soak. In the three
that were traced, publications took 1 to 4 s each, and in the aged lab followers lost their leader. The next row is the same commit with enough cores.

## A resumed replica that did not catch up

That replica had been paused for 5.4 s. Twenty seconds later its log had 1,121 of 1,576 entries, and no request to it was failing.
Until a lagging follower answers, the Raft library repeats its append of up to 1 MB at every heartbeat response, and every confirmed read is a
heartbeat. The copies fill the queue of 1,024 messages, and the next entries wait behind them. The lab's logs do not show that queue, so the cause was
confirmed apart from it: a follower was paused for 3 to 4 s and 4 MB of writes, beside four readers. The transport now drops an append while one with the same start is pending.

| 12 pauses each, without the race detector | Read by the follower | Time to catch up |
|---|---|---|
| Before | 5 to 638 MB; six above 290 | 0.06 to 3.7 s |
| After | 5 to 10 MB | 0.09 to 0.25 s |

A limit of one repetition per tick was rejected: on a slow link the copies would still outpace the transfer.

## Late emergencies on an overloaded machine

Emergencies that missed their deadline had twice been put down to the machine. A third such failure had two causes in the product.
The soaks below have 12 machines, 36 labs and 1,080 faults, as above.

| Commit | Seeds | Rollovers | Result |
|---|---|---|---|
| ddb2da2 | 9583 to 9594 | 10,905 | **One machine failed** with eight violations. The six that were read are emergencies of 3.9 to 9.3 s, while half of its CPU time was stolen. |
| b5d85d5 | The same | 10,905 | **One machine failed**: two emergencies took 4.4 and 5.3 s, under similar steal time. |
| f1a33c1 | The same | 10,914 | No violation or warning, with steal time of up to 39% of the busy time |
| **0c38544** | 9936 to 9947 | 10,900 | No violation or warning. Checks of P1 to P5: 730,031; 1,074,217; 206,727; 588,854; 1,217,959 |

**Hedging multiplied the load.** Once answers take longer than the hedge delay, 0.2 s at this cycle, each request goes to up to five replicas, and
each cancelled attempt costs a TLS handshake. After two slow answers in a row, the delay is now three times their latency, up to five times its base.
One slow answer changes nothing, because an election causes that. The first version allowed 15 s at the default cycle; a review found that this
exceeds the CA's timeouts, so the limit of 3 s is back and the change affects only cycles below 45 s.

| `small` on one core, 100 rollovers, four seeds side by side | Time, s | Late emergencies |
|---|---|---|
| ddb2da2 | 100, 84, 79, 93 | 33, 28, 16, 28 |
| b5d85d5 | 50, 60, 58, 50 | 9, 19, 7, 8 |

**The deadline omitted a publication.** Both failures of the second soak were `--all-keys`, whose new key took 1.6 and 2.0 s to publish. The drain still got its
half cycle after that. It now ends 0.6 cycle after the start, but lasts at least 0.1 cycle. After a whole cycle without the repository it is not
shortened: the limit is lost anyway, and routes would be too. A machine that is slow enough can still fail this check.

## The whole test suite on two cores

At e418af9 it took 72 minutes on a two-core machine, and two tests failed: `key report` ran before the ledger had an emergency's end. That was the
product's fault, and cb1f18e fixed it.

At 0c38544 the tests were divided among three two-core machines. Two parts passed. The third, `TestScenarios`, had logged no error when its machine
had to be released during the last scenario file. A whole run at f1a33c1 was ended for the same reason after 55 minutes. The first whole run to pass on two cores is among the [final checks](final-checks.md).
