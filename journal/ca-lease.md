# The CA's lease, and standby CAs

## Problem

In v0.1.0 nothing distinguished two processes with one CA key. One that woke from a pause gave a quarantined
router a valid key, and two running copies revoked each other's standbys without end. A standby CA was
therefore impossible, and an emergency needed the first CA's host.

## Where expiry is measured

| Option | Verdict |
|---|---|
| An expiry time in the replicated state | Applying a command would depend on clocks, and every renewal would be a log write. Not built. |
| A timer in the leader, as in etcd | Every election restarts it, so repeated elections block a takeover; the gates' silence count had that fault. Not built. |
| The contender times an unchanged version on its own clock | Chosen. The repository only compares and swaps. |

Safety never depends on that timing: the lease ID is checked when a command is applied, and by routers. So a
holder that is cut off keeps running, and can still tell a quarantined router to stop signing. A renewal is
logged only if a contender has asked since the last one, so CAs without a standby write nothing. A gap between
the contender's answers counts for at most a third of the duration; otherwise every outage of the repository
would end in 420 takeovers, each of which revokes the standby keys.

A request is signed with the CA's certified key. With TLS credentials alone, the holder of a replaced key
could have kept the lease from its successor.

## Changing role

A process that gains or loses the lease builds a new daemon and member from disk and repository, exactly as at a
start. Suspending the old ones instead would have needed a second recovery path. The API closes for a moment.

A standby's configuration is a copy, so it can be outdated. The first version published its ROAs at the takeover,
which could make routes invalid because a host had died. It now keeps the published ROAs until a reload, and
a standby compares its routers and ROAs with the repository every cycle.

## Replicas of two releases

gob ignores unknown fields, so a v0.1.0 replica would have skipped lease commands silently and then accepted
fenced writes. Commands and snapshots that use a new field carry format version 2, at which v0.1.0 stops. The first
such command is proposed only if every replica that answers reads it. Requiring all five was rejected: one dead
machine would have kept every upgraded CA from publishing. `PATHSEAL_PREVIOUS_BINARY=... go test ./internal/repo
-run TwoReleases` upgrades real v0.1.0 replicas one at a time and compares their notifications.

## What failed

- The first run hung: replicas did not yet put their format version in their status, so each took the others for old.
- Before routers checked the lease, the takeover scenario broke P2 in one of its first two runs. A partition
  delayed an acknowledgement to the old holder by 3.6 s. It then delivered that key, which the new holder had
  revoked as undelivered. Fencing at the repository alone is not enough.
- With real 10-minute cycles, `rollover start --emergency --wait` a second after the active CA was killed finished
  in 58 s. But just after `ca takeover` it failed: the old holder still called itself active for up to 10 s, and the
  command took the first such answer. It now compares lease IDs, and a refused write makes a CA check its lease at once.
- Against v0.1.0, `TestRepositoryRefusesASupersededCA` fails because the superseded writes succeed.
