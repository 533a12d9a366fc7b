# The member record and CA takeover

## Problem

In 0.1.0 a CA's only memory outside its disk was the publication point. On real processes
(`PATHSEAL_TEST_BINARY` set to 0.1.0):

| Test | Result on 0.1.0 |
|---|---|
| `TestUnpublishedRevocationIsNotReportedAsDone` | A cut-off CA exits 0 for a quarantine and lists the key as `revoked`. |
| `TestAcceptedEmergencyAndHistorySurviveTheLossOfTheCA` | After a wipe the compromised key stays `active`. |
| `TestSupersededCACannotUndoAQuarantine` | The resumed CA accepts a rollover of the quarantined router. |
| `TestRouterThatKeepsReportingNoKeyGetsOnlyAFew` | The router gets a sixth key, where the test stops. |
| `TestKeyAgeSurvivesRouterRestartAndCADiskLoss` | The activation time moves to the router's restart. |
| `TestEmergencyOnAStoppedRouterStaysInTheHistory` | The result gives a re-sign time and no cause. |

## Options

1. **A list of facts** (quarantines, emergency requests, activation times), merged into the disk's state.
   Not built: each fact needs a merge rule and a tombstone, and a standby could not continue a rollover
   under its ID, so `--wait` would end at a takeover.
2. **The whole machine state without key material**, ordered by (lease, sequence). Chosen. A newer record
   replaces the disk, and the existing recovery then treats it as a slightly old disk without private keys.
   It costs about 490 compressed bytes per router at the smallest history that we measured (two rollovers).
3. **Writing the record before every step.** Rejected, because a cut-off CA could then neither switch nor stop a
   router in an emergency. Only three steps wait for the record: lifting a quarantine, the switch of a
   rollover that is not urgent, and reporting an emergency as revoked.

The lasting history is a fold of the event log. A second file was considered; the 0.1.0 logs need the fold
anyway. Each key names its predecessor, so a missing key is detectable without counters, which 0.1.0 lacks.
A synthetic log of 10,000 rollovers (60 MB) adds 1.2 s to a start, and a query takes 0.14 s.

A router that reports no key gets five replacements with doubling delays. A fixed number per day was
rejected, because a router that is rebuilt several times would be suspended; the series ends once a key has
been kept for three cycles.

## Simulation

`TestSimulation` now has two CA processes, a lease, the record, pauses, partitions from the repository,
forced takeovers, wipes, and restores from either host's backup. ROA publications are refused, or are
committed after their timeout. The machine and the aggregator are real; the lease and the publisher are
models, and their own packages test the real ones.

    go test ./internal/ca/rollover -v -run 'TestSimulation$' -timeout 0 -schedules 100000 -first-seed 1000000

That run passes in 265 s on eight cores: 2,455,958 faults and 272,101 takeovers, with 283,071 switches, 350,699
revocations, 91,222 acknowledged emergencies and 27,489 quarantines checked against the true state.

It found two faults in the first version:

1. Seed 3005. A cut-off CA told the router to stop signing and lost its lease. The successor saw an active key
   and waited for ever. We had assumed that a request which never became durable leaves no trace. Such a
   router is now quarantined. Replacing its key instead would hand a key to a possible intruder.
2. Seed 16349. A superseded CA that knew no delivered key finished an emergency as `done`, with nothing to
   revoke and so nothing to be refused. An emergency now needs its acknowledged record to pass `revoke`.

Two checks changed with the design. The stage invariant exempts stale views, because the gate now opens after
two cycles. The fixed seed for a crashed process's late publication is gone: the lease refuses that publication.

Safeguards removed one at a time, over at most 5,000 schedules:

| Removed | Failing seed | Violation |
|---|---|---|
| Adoption of the record | 53 | an acknowledged quarantine was undone |
| The state `revoking` | 2 | shown as revoked and not on the CRL |
| A request from before the read-back cannot lift a quarantine | 4635 | a key was published during a quarantine |
| The router's activation time, in recovery and in a resumed switch | 60, 32 | the age of a key fell |
| Quarantine of a stopped router | 3005 | no convergence |
| The router's lease check (model) | 73 | a replaced key was delivered again |
| The record's lease check (model) | 105 | an acknowledged quarantine was undone |
| Stage gate | 3 | switch to a key that a fresh view lacks |
| Second wave; quiescence; two quiet cycles before a drain's timeout | 76; 563; 11 | revocation of a key that a route depends on |
| Exposure of a standby whose private half is on the disk: altogether; at a takeover | 11; 11 | a key of unknown history was delivered from a disk |
| The same at the start of an emergency; on adopting a record | 17; 205 | an emergency kept a standby of unknown history |

The last two rows were undetected until the model tracked which process generated each key. Removing only the exposure
at an aborted switch, or only that for an unknown published key, still passes 1,000 schedules.

## Size

Each router could queue 64 requests, so a large network could exceed the record's quota, after which no emergency became durable.
Dropping queued requests from the record would lose acknowledged ones, so scheduled requests are refused from 2,048 unfinished rollovers.
That alone was not enough: a model of 1,024 routers with that queue, an emergency each and the longest IDs has 1.6 MB, so the quota rose from 1 to 2 MiB.

## Cost

From request to acknowledged revocation, in an emergency with mock routers after 16 rollovers each. Medians
of five, in three alternating runs on a loaded machine:

| Routers of the CA | Before, ms | After, ms |
|---|---|---|
| 2 | 75, 74, 72 | 75, 75, 77 |
| 64 | 140, 151, 141 | 175, 166, 161 |

The first version kept 16 revoked keys per router and took 365 ms with 64 routers (191 before, under the same
heavier load): every step rewrote 1.9 MB of state and compressed the record. All routers now share a budget of
128 entries, which gives 0.7 MB, and the record uses the fastest compression; the two were measured together.

## Limits

- After a takeover, undelivered keys stay published until their router has answered, because the previous
  process may still reach it and deliver one.
- With 64 queued requests on each of several hundred routers the record can exceed 1 MiB (estimated).
  Revocations are still published, but requests are reported as not durable.
