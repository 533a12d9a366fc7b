# Merging by subject

**Problem.** In v0.4.0 a replay decided whether a lost or queued event was still wanted by reading every commit since the fork. Checkpoints discard those commits,
and a forked checkpoint's own state was ignored. The outbox committed each reload separately. Model testers showed fourteen ways in which that lost or undid an
acknowledged decision: [merges](bugs/checkpoint-copy-undoes-revocations.md), [the outbox](bugs/earlier-change-drops-later-reload.md) and
[the upgrade from v0.3.0](bugs/last-replica-upgrade-repeats-old-reloads.md).

**Choice.** Each decision has a *version*, each checkpoint keeps the last version of every subject, also of a deleted one, and the later version wins.
A subject is a router, a quarantine, a ROA payload, an ASPA, the freeze, or one setting of a member. One rule then serves three sources:

| Source | What is committed |
|---|---|
| A lost commit | Its events that are later than their subjects, with their original versions |
| A lost checkpoint | A checkpoint of both states, merged by subject, and the events that the ledger lacks |
| The outbox | One commit with the last event of all its files for each subject, unless that subject has a later version |

A version is the decision's time on the repository's clock, but at least one more than the version that it replaces. So a decision always replaces one that its
author knew, whatever any clock says. The clock orders only decisions that did not know of each other.

| Question | Options | Choice |
|---|---|---|
| What orders two branches? | Epoch and revision; vector clocks; time | Time. A rollback of disk images reuses the epoch and the revisions, and a host that is cut off has neither. Vector clocks find the conflict but cannot resolve it. |
| What orders a queued change? | The value on which it was based; time | Time. A host queues "add X, remove X" and then finds X present. That is right to remove if another host added X before, and wrong if after; the values are the same. |
| Whose clock? | The host's; the repository's | The repository's, which is the median of the replicas'. A host follows it with its monotonic clock. Before its first read it stores its own time, and the commit corrects that by the offset. |
| When was a start's change decided? | At the start; when the file was written; when the host last saw the file without it | The last, and a removal at the time of its table. [Any write changes a modification time.](bugs/rewritten-roa-file-revives-old-removal.md) |
| May a checkpoint that skips revisions be appended? | If the epoch has no commit; never | Only to an empty log. Nothing proves that it descends from the head, and the skipped commits could never be pushed. |
| Where do quarantines go, which no state has? | The fold; retained events | A checkpoint retains the last event of each reversible condition, order and exemption, and 1,024 emergency revocations. The repository can import those without a fold. |
| How does `ca apply-config` win? | A marker; naming every item | Both. The marker supersedes queued and replayed additions, which the file cannot name. The items supersede lost removals, also those inside a checkpoint. |
| When may a holder forget a fork? | After its push; after the replay | After the replay. A second recovery can lose the repository's list of forked commits. |

A CA shows no state until the last forked commit is replayed, but it acts on the ledger's quarantines at once. So one commit replays a quarantine together with its lost end.

An event that only fills a gap, such as the enrolment of a file's router that no log knows, has the lowest version, so any returning decision replaces it.

## Checks

`internal/repo/log_merge_test.go` runs both real folds, the client and the repository's state machine against a model that has only a list of decisions and the set
that has reached each holder. Its operations are commands, reloads, checkpoints, crashes, empty and restored directories, recoveries, rollbacks and resizes.
The design was not modelled separately before it was built; this test was written beside it.
On the merge of v0.4.0, 7 of its 8 seeds fail for a member's log and 4 of 8 for the federation's. Now 150 of 150 pass for each.

What the tests found in the first version:

- A holder pushed its earlier forks before its log, which an empty repository refused.
- A copy that started at a checkpoint had an emergency revocation in no form that the ledger could import.
- A merge of the federation's states depended on its direction: a later `federation revoke` spared an enrolment that it had not known, and later prefixes were dropped with their enrolment.

## v0.4.0

It refuses another version byte in a commit, but ignores unknown kinds and JSON fields, and a signature covers the bytes as written. So the version is a field of
an event's entry, and a checkpoint's versions and retained events are events of two new kinds. The Raft commands and their effects are unchanged.

- A checkpoint of v0.4.0 has no versions, so any subject may have changed until its time. A host that has the commits before it computes them, and the active CA writes them at its start.
  Otherwise an older lost change is skipped, as v0.4.0 did. A lost quarantine is not.
- v0.4.0 discards the state of a forked checkpoint. For such an authority the repository still appends one after a recovery, now only if it is later than the head.
- An outbox file keeps the fields that v0.4.0 reads. One that v0.4.0 wrote has the time of its last modification.
- While a copy holds a fork, v0.4.0 cannot load it, and reads the log again.

## Cost

A member that has changed 200,000 consecutive ROA payloads since its seed, in three runs on a busy machine:

| | Added by the versions |
|---|---|
| A checkpoint of 1.6 MB | 0.48 MB, and 0.15 to 0.18 s of CPU with the state |
| Memory of each of its CAs | 11.8 MB |
| The commit of all 200,000 | 0.24 to 0.29 s of CPU |
| A later commit of one payload | 1.5 to 1.8 ms |

Each event with a subject has 27 more bytes, and each authority writes one checkpoint at its upgrade.

A checkpoint keeps 262,144 versions. Beyond that, the oldest become one upper bound for all unlisted subjects, as in a checkpoint of v0.4.0.
A fork of more than 24 MiB is pushed from a later checkpoint.
A lost checkpoint, and the ledger entries of the commits after it, now take effect only once a CA of its authority runs.
If the replicas' clock steps back across a recovery by more than the time between two conflicting decisions, the earlier one wins.
If an empty log starts at a checkpoint, the history of keys before it returns only from the CAs' copies of the ledger.
