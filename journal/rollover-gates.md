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
