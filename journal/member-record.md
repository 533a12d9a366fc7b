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

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### What is durable

The CA commits certificates, revocations, emergencies, quarantines and freezes to its log, and so to the ledger. It writes the progress of its
rollovers, without private keys, to a record in the repository that only it can read. A standby CA,
or one with an empty or old disk, resumes from that record and obeys the log where the two differ.
An emergency on a staged standby takes two commits until its revocation, and waits for no write of the CA's disk. The CA also sends that
revocation to any replica, so it reaches the routers while the repository has no leader. A new key that it revokes because the router did not confirm the switch
needs the lease, since a successor may have completed that switch.

| Shown | Guarantee |
|---|---|
| Exit code 0, or `"durable": true` | The repository has the request, so it survives the loss of the CA's host. Otherwise the command fails after 10 s with "not durable yet", or with `--wait` says so and keeps waiting. The CA keeps retrying. |
| An emergency's `"old_key_revoked": true` | The repository has no leader, but a majority of the replicas has the revocation records. If the router has switched to its standby, the command exits with 0 although the request is not durable: without `--wait` it waits for that until the drain's deadline, and with `--wait` 10 s longer for a leader. The rollover finishes once there is one. |
| An emergency's `done`, from `--wait` or `GET /v1/rollovers/ID` | The ledger has its end, so `key report` does too, unless the member's ledger quota is exhausted. Until then its phase there is `purge`; `rollover status` and `rollover list` can show `done` earlier. |
| Key state `standby`, `revoked` | The repository has the certificate, or the revocation. Until then the state is `publishing`, or `revoking`; after 3 s the latter raises the critical alarm `revocation_unpublished`. |
| Key state `active` | The router has confirmed its switch. Until then the state is `switching`. |
| `"quarantined": true` | The repository has the quarantine. Until then the status has `quarantine_pending`. It outlasts the router's removal and the CA's re-enrolment. |

After a takeover:

- Rollovers continue under their IDs, and activation times, quarantines and freezes carry over.
- Undelivered keys are `exposed`: they are never delivered, and are drained and revoked once the router has
  answered. A rollover that had not switched therefore stages a new key.
- An emergency names its keys, so an old copy of it has no effect once they are revoked.
- A router that was told to stop signing with an unrevoked key is quarantined, because the request behind that was lost.
- An emergency that was not durable moves to the new CA while its command is running. It counts from its first request, and for
  every key that the router has used since.
- A key that the earlier CA replaced without a record is revoked with the cause `unknown`, so routers treat it as stolen.
- So is a key of an emergency that was not durable, even if a scheduled rollover revokes it. The router stores the list of those keys for the new CA.
- That needs a Pathseal router that both CAs reach and that keeps its disk. Otherwise a recorded scheduled rollover
  leaves the key retired until the request moves. A key that was retired before the emergency also stays so until then.
- The new CA starts an emergency for a key on that list: at once, or after two cycles if a rollover is already replacing or draining it.
- If the CA has not made an emergency durable after a second, the command appends it to the ledger itself, with its quarantine, and the
  new CA carries it out. The command must reach a replica for that. Repeat it if it has ended without success.

### History

`key show` and `key report` read the ledger. `rollover list` has the timings of each phase, which only the CA's
`event_log_file` keeps. The record adds the latest rollovers (up to 16 per router and 128 per CA), which a new host
copies into its own log. Where the log lacks a key's predecessor or is unreadable, that list has a **gap**.

### API

Writes need an operator of the CA's own network. Federation operators can read. A write returns status 504
if the repository has not acknowledged it.

| Request | Body or result |
|---|---|
| `POST /v1/rollovers` | `{"router", "emergency", "all_keys", "quarantine", "allow_fallback", "id", "position", "age_seconds", "reason", "suspected_at"}`. `age_seconds` is how long an emergency has waited for an active CA, and stands in for a missing `suspected_at`. Repeating a request with the same optional `id` starts nothing new. A client that repeats requests must set `position` to the `ledger_position` that `GET /v1/lease` returned before the first attempt. If the CA cannot tell whether a scheduled request is a repetition, because it has taken over and lacks a rollover since `position`, it starts nothing and returns status 412. |
| `POST /v1/rollovers/dry-run` | The same body. Returns the dry run. |
| `GET /v1/rollovers` | The state of each router. An unfinished rollover has `wait_cause`, `wait_reason`, `deadline` and `drain`. |
| `GET /v1/rollovers/ID[?phase=P[&holdout_count=N]]` | One rollover. With `phase`, it waits up to 1 s for another phase or fewer than `N` holdouts. |
| `GET /v1/keys`, `POST /v1/keys/revoke` | The keys, with `?unconfirmed` also without the lease, and with `?include_ski=SKI` also that revoked key of the ledger; `{"ski", "reason", "suspected_at", "age_seconds"}`. At the trust anchor, the latter revokes any member's key. |
| `POST /v1/keys/enrol`, `POST /v1/keys/confirm` | For external routers: `{"router", "request"}`; `{"router", "ski"}` |
| `GET /v1/keys/history[?router=R][&limit=N]` | `{"keys", "rollovers", "gaps"}` |
| `POST /v1/config/apply` | What `ca apply-config` does. Returns `{"changes"}`. |
| `GET`, `POST /v1/freeze` | `{"frozen", "position", "reason"}` |
| `GET /v1/history` | The last 16 MiB of the event log: who rolled or revoked which key. |
| `POST /v1/orders`, at the trust anchor | `{"id", "members", "duration_seconds", "dry_run", "reason", "suspected_at"}`, from a federation operator. Returns the order's progress, as `POST /v1/orders/progress` with `{"id"}` does at a replica. |
