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

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Standby CAs

One process at a time holds a network's **lease**, which the repository grants and signs. The repository
and the routers refuse anything sent under an older lease. Any further process with the same CA key is a
standby: it publishes no certificate or ROA, and answers requests with status 409 and the name of the holder.

To add a standby for a member or for the trust anchor:

1. Copy the configuration, the ROA file and the whole directory that holds `key_file` to a second host, but not
   the data directory. Issue TLS credentials for the role `ca`, and set `api_listen`.
2. Run `pathseal ca run` there. It must reach the repository and the routers.
3. List both CAs in `--server` or `PATHSEAL_SERVER`. Commands find the active one.
4. Make every later change of those files on both hosts. A reload on either changes the state; the other
   raises `config_differs` until it has the same edit. A takeover changes no router, ROA or freeze.

| Command | Effect |
|---|---|
| `pathseal ca status` | Shows each CA as `active`, `standby`, or `acquiring` (no answer from the repository since its start). |
| `pathseal ca takeover [NAME]` | Makes a standby active at once, as before maintenance of the first host. |

The lease lasts half a cycle, and at most a minute; both processes ask the repository six times in that
period. So a standby takes over 50 to 70 seconds after the holder has died, paused or lost the repository.
An outage of the whole repository causes no takeover. A command that needs the CA waits for the takeover.

The new holder reads the log, the publication point and the record of the rollovers in progress. Routers keep their keys,
also after a recovery: the log has their certificates.
Undelivered keys are revoked and replaced, because only the old holder has them.
A holder that returns becomes the standby. A restart from the same data directory regains the lease at once.
So does one with an empty directory and the same `api_listen`, if the host has not rebooted and the network namespace is the same.

A CA confirms its lease with the repository before it runs an external router's command, lists keys or lists rollovers.
Without the repository, `key list` and `rollover list` therefore fail with status 503, while `rollover status` still answers.

The lease does not stop an intruder who has the CA's key: see the emergency runbook.

### Leases

A CA acquires its network's lease with a request signed by its certified key. From the
first grant on, every write of that network's objects, record or routers must name the current lease in the `Pathseal-Lease` header, or it gets
status 409. A network that has never had a lease can publish with a plain RFC 8181 client.

A member's record is opaque to the repository, readable only by its CA, and absent from RRDP. The trust anchor's
(JSON, version 1) announces prefix removals. While one is announced, that member's CA cannot publish a
new ROA that combines a removed prefix with another.
