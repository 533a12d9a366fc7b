# Rollover machine, gates and CA recovery

## Problem

A rollover spans a CA, the repository and every signing router, and any of them can crash or come back
with an old disk. The machine must never switch to a key that a view lacks, revoke a key that a route
needs (outside emergencies), or deliver a key a second time.

## Design

- **Desired state, not commands.** The machine says which certificates, revocations, delivery and gates it
  needs; the daemon converges on that. Retry, restart and a new repository epoch are then one code path.
  A command log was considered and not built: each command would need its own rule for an unknown outcome.
- **Several rollovers per router, one before its switch.** An emergency pre-empts only that one. A rollover
  that has switched keeps draining and finishes when the emergency revokes its key, so a second emergency
  cannot extend the first one's deadline. `purge` blocks nothing.
- **Waves chain.** A wave that is all zero but not all quiescent becomes the first wave of the next pair.
  Wave numbers are random and never saved, so no restored disk can reuse one.
- **The repository is the CA's second disk.** A certificate's serial starts with a hash of the router's name,
  so a wiped CA can assign certificates and CRL entries to routers. A router with revocations and no
  certificate is quarantined; that is why `--quarantine` also revokes the standby.

## Departures from the starting design

| Change | Why |
|---|---|
| A scheduled rollover checks the stage gate again at its start. | A router that was skipped weeks ago may be back with an old view. It costs one query, 12-15 ms. |
| An override also needs two cycles of evidence. | After a day's downtime the first answer is always "has not answered", which would have been overridden at once. |
| An interval without requests counts as at most one cycle of silence. | A paused leader would otherwise skip every router. |
| A freeze yields seven days before a certificate expires. | Expiry would downgrade the routes. |
| A CA that cannot save its state continues, and answers 507. | Stopping would block an emergency; the outdated file is just a restored disk. |

## The fixed wait also applies to a first key

One router that cannot report delays every router's first key by two cycles. Skipping that wait was
considered and rejected. A router without a key advertises unsigned routes, which its peers use. Its
first signed update replaces them, and a receiver that lacks the key cannot use it and has no verified
predecessor to keep. The wait costs 20 minutes of unsigned routes; skipping it can cost 20 minutes of
unreachability. The CA cannot tell whether a router without a key already carries traffic.

## Simulation

`TestSimulation` runs the real machine and the real aggregator against a model of 3-6 routers: updates in
transit for up to three cycles, random route selection, message delay, reordering and up to 10% loss, leader
changes, partitions, router restarts, and CAs and routers that crash, are wiped or are restored. It does not
model new epochs or the daemon's goroutines; `internal/ca` tests those. CI runs 1,000 schedules.

    go test ./internal/rollover -v -run TestSimulation -timeout 0 -schedules 100000 -first-seed 1000000

That run passes in 245 s on three cores: 2,313,787 faults, with 352,915 switches and 392,200 revocations
checked against the true state of the model.

It found five bugs, all within the first 3,400 seeds:

1. A quarantine finished at once when an earlier emergency had already requested its revocations, before the
   repository had acknowledged them.
2. A quarantined router never revoked keys that a crashed process's delayed publication had added.
3. A restored disk brought back a quarantine that had been lifted, leaving an active key without a standby.
4. With the fix for 2, that same disk began to drain the router's current key before asking the router, and waited forever.
5. A rollover restored in `switch` tried to deliver a key whose private half it had just erased.

The first long run then failed at seed 1074517: a crashed process's publication landed after its successor's
read-back, and the CA never noticed. The daemon already read back every six cycles; the model did not.
The model now shares that constant. No invariant, limit or seed was changed.

A later unit test found that a CA restarted with an earlier clock could not pass its stage gate until the
clock caught up.

## Removing each safeguard

One at a time, with the default 1,000 schedules:

| Removed | First failing seed | Violation | Unit tests that fail too |
|---|---|---|---|
| Stage gate | 2 | switch to a key that a view lacks | 5 |
| Drain gate | 2 | revocation of a key that a route depends on | 9 |
| Second wave | 20 | the same | 2 |
| Quiescence (two plain zero waves) | 591 | the same | 1 |
| Silence restarts with a new leader | 41 | switch to a key that a view lacks | not run |
| Unknown history means exposed | 77 | a replaced key was delivered again | 2 |
| Read-back of revocations | 1 | a revoked key was published again | 1 |
| Read-back of certificates | 2 | a key was withdrawn without a revocation | 1 |
| Evidence must match the current wave | none | | 1 |
| Purge evidence | none | | 3 |

A model review by a non-author checked that adding the periodic read-back did not weaken the simulation.
That commit changes no invariant, limit or fault, and the daemon had the same interval before it. The first
eight removals above still fail, seven at the same seed and the read-back of certificates at seed 1.
Seed 1074517 fails again if `ReadBackCycles` is 6,000. That seed is now a test, and so is the daemon's
periodic read-back, which had none. With cycles under 10 s the daemon reads back less often than the
model, at most once a minute.

## Known limits

- A wiped or restored CA forgets unfinished requests. It drains and revokes the leftover keys, but without an
  emergency's deadline, so the operator must repeat the emergency.
- If a CA and its router are both restored to the same moment, and the CA had delivered its standby without
  publishing the next, nothing records that delivery and the same key is delivered again.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Dry run

`--dry-run` takes the same flags as the real request. The CA calls the router, and every router of its island
counts its usable routes under the keys that would be revoked. That takes up to 3 s, or 0.1 cycle more without push.
The command exits with 1 if it lists a risk.

| Field | Meaning |
|---|---|
| `dependent_route_count` | The sum over `dependent_router_count` routers. It lacks the routes of `uncounted_router_count` routers that did not answer or cannot report. |
| `estimated_seconds` | `stage_seconds` + `drain_seconds` + `purge_seconds`, with each gate's wait as of now. It excludes a wait for an operator, an unreachable signer, an earlier rollover, or routes that a stopped router's peers retain. |
| `rate_measured` | The drain is estimated from the best rate that each router has seen in a drain of 10,000 routes or more. Until one has, 20,000 routes/s are assumed. |

| Risk | Listed when |
|---|---|
| `unreachable_signer` | The router does not answer its CA. |
| `cut_off_routers` | Routers of the island do not answer, or lack a fresh view. |
| `majority_silent` | Most routers are silent, in total and in most networks. |
| `no_rtr_session` | The island's extent is unknown, and an external router has no RTR session. |
| `unstaged_key` | An emergency would use a key that some routers may lack. |
| `no_drain` | An emergency would revoke before the re-sign has ended: a quarantine, an unreachable signer, an external router without commands, or more routes than 0.5 cycle allows. With `--emergency` or `--allow-fallback`, also while routes depend on the old key of an earlier rollover. |
| `stalled_session` | An emergency's re-signs would wait at a peer that has not consumed a router's output and a new marker within 2 s. A standard peer gets a KEEPALIVE instead, which only its TCP acknowledges. |

### Phases

An idle router has two published keys: the **active** one, and a **standby** whose private half is only
at the CA.

| Phase | What happens | Ends when |
|---|---|---|
| `queued` | A scheduled rollover waits for the router's previous one. It is refused if the router has 64 unfinished rollovers, or the network 2,048. | That one's revocation is acknowledged, or its drain has lasted 144 cycles. |
| `publish` | The standby's certificate goes to the repository. Normally this happened at the previous switch. | A majority of replicas has it on disk. |
| `stage` | The key spreads to the routers' views. | The stage gate opens and the router answers its CA. |
| `switch` | The CA delivers the private key over mutual TLS and publishes the next standby. | The router signs with the key or, if its view lacks the key, sends its routes unsigned. The CA then erases its copy. |
| `drain` | Re-signed routes replace the old ones throughout the fabric. | The drain gate opens. |
| `revoke` | The CA withdraws the old certificate and lists it on its CRL. | A majority of replicas has that on disk. |
| `purge` | The revocation spreads. The router's next rollover can already start. | The purge gate opens, or after two cycles. |

A rollover ends as `done`, or as `preempted` if an emergency replaced it before its switch.

| Result field | Meaning |
|---|---|
| `stage_seconds` | From the start to the start of `switch` |
| `resign_seconds` | From the router's switch to the end of the drain. It is a re-sign time only if `drain_result` is `complete`. |
| `purge_seconds` | From the acknowledged revocation to the end of `purge` |
| `switch_result` | `signing`, `unsigned`, or why there was no switch: `timeout`, `unreachable`, `withheld` |
| `drain_result` | `complete`: every router of the island confirmed the re-sign. `unconfirmed`: a router was skipped, an external router had no RTR session or, in a scheduled rollover, the island's extent is unknown. `unsigned`: a peer did not re-sign, and the gate ignored its routes. Otherwise `stalled`, `timeout`, `overridden`, or `interrupted` by another revocation. Absent if nothing was drained. |
| `signer_not_stopped` | An emergency could not tell the router of the revocation, so it may still sign with the key. |
| `revoked_skis` | The keys whose revocation was acknowledged |
| `skipped`, `holdouts` | The first four routers that did not confirm the re-sign, and the revocation; with their counts. The latter may still use the old key. |

### Lost keys

A router that reports no key, or an old one, gets the standby. If it loses that key within three cycles too,
the CA raises `router_losing_keys` and spaces the replacements by 0.1, 0.2, 0.4 and 0.8 cycle. After five
replacements it drains and revokes the last key, raises the critical alarm `key_replacement_suspended`, and
delivers nothing until the next `rollover start`, also after the CA's re-enrolment.

This bounds a faulty router. It does not keep a key from an intruder: whoever answers at the router's
address with its TLS credentials receives its next key. Only `--quarantine` prevents that.
