# Starvation: needless fallbacks and late UPDATEs

## Fallbacks that slowness started

**Problem.** A soak (seed 61002) had four fallbacks without a cut-off. The same seed on three labs and four cores, beside other load, had 20 fallbacks, and the transition logs
showed one cause. A router with a fresh view and a pending route waited 0.05 cycle for any new view, which is 150 ms at a cycle of 3 s. A cache needs 200 ms to pass one silent replica.
Of the 20, four followed a forged UPDATE, and 16 a key of the lab. The view came 0.17 to 1.3 s after the start of those at routers that no fault had cut off.

**What cannot be had.** A partition that drops packets and a slow path look alike for any finite time. An emergency revokes 0.1 cycle after its drain stalls, and the audit allows a
withheld route 0.1 cycle and a second. So some timeout must remain. The question is what else has to be true.

| Option | Verdict |
|---|---|
| Only under a stale view | Rejected [before](one-fallback.md): an emergency with a new key then costs the routers behind a cut-off one their routes for two cycles. |
| The cache probes the replicas, and tells the router that it is merely slow | Rejected. The probe needs the same timeout, and a router that is behind for longer loses routes without the fallback, whatever the cause. |
| Race the router's read against reads that the peer makes on request | Rejected. It needs a new message, and a timeout for a peer that is cut off too. |
| Require evidence that the router already has | Chosen. |

Under a fresh view, one of these must now hold:

- **Every path has failed.** Each direct session is overdue, and so is each relayed one. A relay that is still connecting no longer loses the race against the timer. The wait is 0.05 cycle, as before.
- **A cache answers, but the view stays behind a peer's.** A peer at the same position has no key that the router lacks, so a forged UPDATE alone starts nothing, however slow the repository is.
  Each new position restarts the wait, since it shows that the cache reaches the repository. The wait is 0.05 cycle but at least 750 ms, because a read does not get faster with the cycle.
  A session without the relay shows no position, and counts as ahead.

**Cost.** The minimum is a longer timer, for cycles below 15 s. At cycles below 7.5 s, a router whose caches answer but have lost the repository now falls back after an emergency's
revocation instead of before it, so routers behind it lack those routes for the difference: up to 450 ms at a cycle of 3 s. With the default cycle no time changes.

`scenarios/slow_cache_test.go` fails without the change.

**The soak afterwards**, at ff8e030d, on three labs and four cores (packed, BGPsec and mixed; the second without push). The failed soak had eight labs on ten cores.
The run that reproduced it shared its cores with builds and tests, and these did not, so the scenario tests are the direct evidence.

| Seed | Rollovers, faults requested | Violations | Fallbacks, all at routers that a fault had cut off |
|---|---|---|---|
| 61002 | 3,012; 300 | 0 | 6 |
| 61077 | 3,019; 300 | 0 | 10 |

## Late UPDATEs

**Problem.** The audit matched a received change only with a change at its sender within the settle time. [An earlier rule](audit-attribution.md#late-updates-on-starved-machines) inferred
the sent UPDATE from paths and order, and had blind spots without a time limit.

| Option | Verdict |
|---|---|
| Both ends count UPDATEs or bytes | Rejected. The lab's proxies inject UPDATEs and hold relay messages, so the counts differ. It also says nothing about the time in the sender's queue. |
| The sender logs every UPDATE | Rejected. It multiplies the log by the number of peers, on the hot path. |
| The sender logs how long the peer took to acknowledge what was queued | Chosen. |

A router with a transition log marks each session's queue 2 s after a change, waits until those prefixes are written, and then for the peer's acknowledgement of a marker.
Sessions have had those markers since the first release, and the peer sends the acknowledgement after its commit. Only a measurement of over 6 s is logged, so a healthy lab's logs do not change.
An UPDATE later than the settle time then needs three things: a backlog on that session at that moment, a change of **that prefix** at the sender since the backlog's start, and, as before,
an unused change of its class with a root cause. The period ends with the acknowledgement. A log without such records is judged as before.

**Blind spots.** A measurement covers all changes since the previous one, so a period can be twice the real delay. Within it, a change that was not exported can exempt one
UPDATE for the same prefix, as it can within the settle time for any prefix of its class. A change of the sender's signing concerns all prefixes, so it needs only the backlog. It explains only a route that stays usable.

**Three more delays** showed on one core, where the backlogs alone left 42,419 violations:

| Late | Rule |
|---|---|
| The lab's request to announce or withdraw | The lab records the end of a request that took 5 s. The change must precede it, within the processing time. |
| A router's start after its crash | A crash explains the one start that follows the process's last record. |
| A further UPDATE of a best external route, which has no best-route change | The sender records the peer and the prefix when the receiver confirms the replacement, or when the external route changes. A changed route has the cause of that change, and a confirmation exempts no loss. A withdrawal at the timer's expiry has no record. |

Two guesses were wrong. A backlog first started when the change was queued, but a router lost its processor for 4 s between a transaction's records and that.
And confirmations alone left five violations, where the external route itself had been withdrawn.
Those records were first written from a lab's start, one per prefix, which ran the audit of a full-size lab out of memory. Routers now write them only after convergence.

**Two rules hid losses**, which a model review showed with failing tests.

- A record of an external route took the reason of the prefix's last change, of any age. A wrong confirmation thus cost the receiver its last route as `route_churn`.
- A backlog extended a command. Any earlier reload of the peer then exempted one loss of each prefix, and a reset of the session, such as an expired hold timer.

The audit can now report two correct losses in a starved lab: a change of export policy that arrives after the settle time, and a replacement that is withdrawn between a late confirmation
and the external route's withdrawal, if the sender learns of that later still. The starved labs below were not repeated.

## Starved labs

Each is `regional` (240 routers) with 30 plain BGP observers, started on four cores and then confined. These are single runs on a shared machine.

| Workload | Format, cycle, cores | Audit | Routes lost |
|---|---|---|---|
| `bench failures`, seed 92001 | BGPsec, 10 min, 1 | Passed, with a backlog of 142 s. Before the three further rules: 42,419 violations of P2. | Only to faults and churn. In the earlier run, 3,270 to emergencies, five of which reached their deadlines. |
| `bench failures`, seed 93002 | Packed, 10 min, 1 | Five violations of P2, before the last rule. Not repeated. | One to an emergency |
| 72 emergencies beside 72 scheduled rollovers | BGPsec, 20 s, 3 | No violation of P2. **55 of P4**; those listed are emergencies that took 16 to 24 s against 12. | **74,394, all to emergencies**, 65 of which reached their deadlines. Every withdrawal on the wire had such a network on its path. |
| 144 scheduled rollovers at once | Packed, 20 s, 1 | No violation of P2. **50 of P4**; those read are views logged as stale up to 8 s late. | None on the wire |
| The same | BGPsec, 20 s, 1 | **Failed**: one hold timer of 30 s expired. 10 violations of P4. | **36,657 withdrawals on the wire**, from that expiry on |
| The same seed twice more, stopped after 82 and 91 rollovers | BGPsec, 20 s, 1 | Not audited | None on the wire |

An emergency must revoke by its deadline, so with too few cores it costs routes. A scheduled rollover lost none by itself.

**The expired hold timer.** That router's log has gaps of 10 and 15 s, and a lab runs its routers at niceness 15. At the observers, KEEPALIVEs that were due every 10 s came up to 23 s apart.
Writing the KEEPALIVE from the timer's own goroutine, without an allocation, did not help: 19 gaps of 15 s or more against 22, and 23 s at most against 20. It was not kept.

**Needless ROUTE-REFRESHes** added to that load. A peer that waits for re-signs from upstream counts as stalled, and each key had its own doubling schedule, so one session got 26 refreshes in seven minutes.
Each re-signs a whole table. One refresh now serves every key that was waiting for one.

## Two cut-off routers

Only a router's own log shows a pending route and the keys of its view, so the check of a session's other end assumed both. If both ends were cut off, each was exempted by that assumption
about the other. The first pass now lists the restarts that each router's own log explains, and the other end needs one of them.

## A flaky test

`TestStoredRoutesKeepTheirAttestationsAfterAnIncorrectOne` failed 8 times in at most 1,200 runs under load, each with 8 announcements instead of 7. With a pause after each write, it failed in both of two runs.
The test was wrong: it sent a ROUTE-REFRESH while the last prefix was still being written, and that prefix then got an announcement of its own. It now waits for the queue, and passed 2,400 runs.

## The soak on shared cores

Three `small` labs with 500 prefixes and a cycle of 3 s (packed, BGPsec without push, and mixed) ran on four cores that other work also used, at a load average of 200 to 300 on 32. Each seed had about 910 rollovers and 90 faults. **Both failed.**

| Seed | Late steps of emergencies (P4) | Fallbacks without a cut-off (P2) | [The audit's own error](bugs/audit-misses-revocation-without-lease.md), since fixed |
|---|---|---|---|
| 61002 | 75 violations. Those read took up to 34 s against 1.8; in the slowest, starved replicas had lost their quorum. | Two, of about a second: 4 violations | 70 |
| 77031 | 34, of up to 8.5 s in those read | One of 0.7 s, 0.23 s after a forged UPDATE, while a partition left the router only the relay: 555 | 14 |

None of the violations that remain is a lost route. Emergencies cost 1 and 4 prefixes within the audit's rules.
