# Authority logs, and recovery as a merge

**Problem.** In v0.3.0 a CA wrote its record, its ledger entries, its router list and its objects separately, so an emergency took 10 to 13 Raft
entries and any crash between two left a state to guess from. After `repo recover`, each kind of data had its own repair, most needed the lease, and
none worked while the CA was down. Bugs 11, 283, 284, 428, 444 and 456 were of that kind.

**Choice.** One signed, hash-chained log per authority (`internal/authority`), one write that carries a commit with the objects and the record, and
holders that push what the repository lacks. [member-log](member-log.md) and [federation-log](federation-log.md) describe the two folds.

| Question | Options | Choice |
|---|---|---|
| Does the ledger stay? | Replace it by the folds; derive it from the commits | Derived, in the same Raft entry. `key report`, the revocation records and v0.3.0 CAs read it, and it also has what no authority signs. |
| Does a commit name its objects? | Hashes in the commit; none | None. The manifest is signed by the same key, and a reissue would be an event. |
| How does an operator's emergency enter a signed log? | Beside the log; signed with the TLS key; unsigned | Unsigned, and only four restricting kinds. It moves the head, so no commit of the CA overtakes it. A TLS signature cannot be verified after its root is retired, so only a cache's push [needs one](bugs/cache-pushes-unsigned-commit.md). |
| Which keys does a reader trust? | A chain of delegations; the last signature only | The last: its hash covers the rest, and the lease's holder signs again after a key change. A replaced key counts [only with a MAC](replaced-signers.md). |
| Who replays after a fork? | The holder; the repository keeps the lost commits for any CA | The repository. A cache has no key, and two holders would each take the other's replay for a conflict. |
| Where does a large commit go? | A second upload request; pieces made by the replica | Pieces of 512 KiB, so the client has one request. |
| How does a cache hold objects? | A second download; its own mirror | The mirror, which keeps a point until a later manifest arrives or the repository has refused the held one. An index shows the loss while RRDP is still withheld. |
| Parallel replacements (347) | Replicas ask each other; the command names the replicas that served | The names, checked at apply. A timeout cannot defeat that. |

## What failed

- **Identifying a decision by its commit's hash.** The model test (`internal/repo/log_property_test.go`) failed for 62 of 400 seeds. After a second recovery
  the log had a decision and the fork had its replay, so that counted as a later change, and the write that had replaced it was skipped. Replays now carry the hash
  of the origin. One seed of 400 still failed, where the fork had overruled the decision before it reached it; origins that wait for their replay are now no
  conflict either. 1,100 seeds then passed.
- **Refusing every push that a replaced key had signed last.** The simulator lost a freeze (seed 7101 of `unrestricted`): the recovery had also lost a CA key rollover,
  and the federation's log returned first. A CA now adds an empty commit under its current key, and a key whose replacement was itself restored still merges.
- **Saving the archive twice a second.** A cache that was killed right after a revocation had not saved it, and the script of 11 still failed. Each read now starts a round.
- **Deleting the CAs' copies of the ledger.** A seed has no quarantines, so a recovery from before the upgrade would have lost them, as would any recovery while a
  replica still runs v0.3.0. A CA now pushes its copy to the merge that a returning replica uses. That removed its own restoration and the need to take the lease back.

Two lost branches that both changed one subject had no order, and the one that returned first won. [Versions](subject-versions.md) have since replaced that, and the rules of a replay below.

## Disasters in the simulator

160 seeds of `unrestricted` from 7000 on, each with a recovery or a fault on all five replicas, lost no freeze, quarantine, ROA change or rollover. Nine had another finding:

| Seeds | Finding | Reading |
|---|---|---|
| 7062, 7146, 7192, 7292 | A revoked key was valid again | By the steps, every holder was wiped, restored or down. In 7146 routers that had the record kept refusing a key that its CA no longer knew as revoked. |
| 7169 | The same, after a rollback | Only a standby's copy of the ledger had it, and copies were pushed only in a new epoch. A CA now checks its last entry after each interruption. |
| 7205, probably 7047 | A retired key stayed in a view | Every copy of its record was lost, so its retirement seems to have started again at the restored withdrawal. |
| 7273, 7293 | No quorum at the end; the audit's P2 and P3 | Not traced. 7273 recovered without two replicas while a third was stopped. |

## An emergency's path

A lab of 14 nodes, with `strace -e inject=fsync,fdatasync:delay_exit=` attached to each. The time runs from the start of `rollover start --emergency` until a
replica shows the old certificate as withdrawn. Serial fsyncs are the added time divided by the delay. The machine was running other tests.

| | No delay | Delay | With it | Serial fsyncs | Raft entries |
|---|---|---|---|---|---|
| v0.3.0 | 0.46 to 0.63 s | 0.25 s | 5.35, 7.78, 8.24 s | 19 to 31 | 10 to 13; 6 to 11 with the delay |
| One write per step | not measured | 0.3 s | 4.02, 4.12 s | about 12 | 3 |
| And the leader sends while it syncs | 0.41 to 0.60 s | 0.25 s | 1.82, 2.11, 2.14 s | 5.6 to 6.9 | 3; once 4 without the delay |
| The same | | 0.5 s | 3.35, 3.40, 3.72 s | 5.9 to 6.6 | 3 |

The trace shows six: three entries, each with bbolt's two. The count is read after the withdrawal, so it can include the next entry.
A log file with one fsync per entry would halve that. It was not built, because a replica must be able to return to v0.3.0 until format 4 starts.

With revocation records, the same lab measured 2.54 s at a delay of 0.4 s against 0.10 s without `strace`, which was reported as 6.1 fsyncs. It is six, and the rest is the tracer's own cost.
From the request to the CA's `revocation_acknowledged_at`, on a busy machine:

| Delay | Three runs, s | Less six delays, s |
|---|---|---|
| 0.2 s | 1.73, 1.33, 1.34 | 0.53, 0.13, 0.14 |
| 0.4 s | 2.51, 2.53, 2.51 | 0.11, 0.13, 0.11 |
| 0.6 s | 3.81, 3.74, 4.37 | 0.21, 0.14, 0.77 |

The trace has four at the router (the file and the directory, for the suspected keys and then for the new key) and bbolt's two for the revocation's entry. The request's entry runs beside the router's.
The revocation record, which Pathseal routers act on, has one fsync beside that entry, so it is the fifth. In the run of 4.37 s the entry was durable after six too, and the CA's event loop then waited for its own event log.
The run of 1.73 s was the lab's first revocation, which creates `revocations.log`; its two extra delays were not traced to a cause.

An emergency's progress used to be committed after a second. With the drain held for 3 and 14 s, that made three and five entries up to the revocation: the next standby is published at 10 s, and its acknowledgement is progress too.
Progress now waits for the next publication, and the same runs take two and three, also with `--all-keys` at 14 s (one run each). A successor learns of the switch from the router.
The first version also deferred the record for which an operator's request waited, so a command got no answer until the revocation; a request now awaits the record of its own batch, and makes it due.
The second's delay stays while the member has another rollover or an order, and for an external router. `TestEmergencyCommitsNoProgressDuringItsDrain` checks it.

## What the next release can delete

The repository needs no separate adapter for a member on v0.3.0: its publications and ledger entries pass the same observer and rules as a commit's, and revocation
records derive from the ledger. Only these exist for that release: `/v1/roster`, a CA's use of `/v1/ledger/append`, `leaseState.FirstUnmerged`,
`replacement_conflict.go`, `previous_notices.go` and the fallback in `PushEntries`. They need the replica's private state, so they are not a package.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Commits

A **commit** holds events, a revision and the hash of the commit before. The authority signs it with its CA key, so a replica cannot
dictate what a CA certifies. A CA accepts the signature of a replaced key only with a MAC, whose secret it derives at its start from `tls-authority.json`.
The repository applies a commit together with the CA's objects, record and list of routers, as one Raft entry
or not at all.

| The write is refused if | The CA then |
|---|---|
| Another commit has come first | Reads it, and decides again |
| It changes objects, the record or the routers without the current lease | Becomes a standby |
| Its key is not certified for that enrolment, or is replaced or revoked | Raises `publication_failed` |
| The ledger refuses an event, or the objects are inconsistent | Reports that refusal |

An operator's emergency, quarantine, decommissioning or freeze needs no CA: the repository adds it to the log under the operator's
TLS identity. Only a commit that the CA signs can lift one.

A **checkpoint** is a commit with the whole state. The active CA writes one when the commits since the last have outgrown both that one and 64 KiB.
Replicas keep a log from its last checkpoint but one.

A member's events enrol and decommission routers, add and withdraw ROAs, set ASPAs, freeze and resume the schedule, issue and revoke router certificates,
and record the history of keys, emergencies and quarantines. Its CA derives the first four from its files.
The log also has the member's join tokens. Its first commit holds the routers and ROAs that a CA of v0.3.0 had published, or those of the file.

### Holders

| Holder | Keeps on disk |
|---|---|
| Every CA, active or standby | Its own log and the federation's, and its part of the ledger |
| The active hosting process | The same for each of its members, with one copy of the federation's log. Its standby has what it held when it was last active. |
| Every cache of the federation, in `archive/` of its data directory | Every log and object, the CA key rollovers, the TLS revocations and the trust anchor's key successions. It follows within a second. |
| A replica that was absent from `repo recover` | Its whole earlier state, until that is merged |

These copies are disposable: a holder reads a missing or damaged one again. `cache_archive_failed` says that a cache cannot save its
archive, or that the repository does not accept part of it yet.

### Recovery

After `repo recover` or a rollback of every replica's disk, **an acknowledged write is lost only if no holder has it**.
A holder that finds the repository behind it pushes the rest, whenever it starts. It needs no lease, and nothing waits for it.

- Commits that continue the log are appended, and their events enter the ledger, marked `imported`.
- If the authority has made other commits meanwhile, the log has **forked**. The repository keeps the lost commits, and a CA of that authority
  commits their events again, in order. It skips an event whose subject, such as a router or a member, has changed since the fork, and logs that.
  It never skips a revocation. If several recoveries have each lost a change of one subject, the first to return wins.
- Objects return unless their CA has published later ones.

After a rollback, also run `repo recover`: caches that have seen a later position wait for a new epoch.

The repository merges only what an unrevoked identity pushes and a current key of the authority has signed last, under the ordinary quotas.
A member's CA key whose replacement was lost too counts as current for seven days.
A member can push only its own log and the federation's. No authority signs an operator's commit or the progress of a CA key rollover, so a replica
**attests** them with its TLS key. A cache can return them only with that signature, while the replica's certificate is valid and unrevoked.

### Limits and formats

| Item | Limit |
|---|---|
| Commit | 32 MiB and 16,384 events. Above 512 KiB it passes through Raft in pieces, so that it delays no other member. |
| Its events that enter the ledger | 4 MiB, counting 256 bytes and the texts for each |
| Retained commits of a member | 4 MiB; or 128 MiB, while all larger logs together have at most 512 MiB |
| Lost commits that wait for their replay | 48 MiB for each log |
| Fork | Recognized within the last 4,096 revisions. If it precedes the retained commits, only revocations are replayed. |

| Path | Caller | Purpose |
|---|---|---|
| `/v1/log/read` | CAs, operators, the federation's caches | The commits after a revision, with a long-poll of at most 20 seconds |
| `/v1/log/commit` | The authority's CAs and operators | One write |
| `/v1/log/push` | As for a read | Commits that the repository has lost |
| `/v1/archive/{index,point,trust}` | The federation's caches | What has changed; objects and trust material that the repository has lost |

The paths of the logs return status 501 until every replica is upgraded. A CA of v0.3.0 gets no lease once its authority has a log.

A copy, `federation.log` or `asNUMBER-ENROLMENT.log`, is a file of checksummed frames with one commit each. A commit starts with the version byte 1, and
is signed with RSA and SHA-256, and may end with an HMAC-SHA-256; an operator's ends with the attestation instead. `internal/authority/encoding.go` has the layout.
