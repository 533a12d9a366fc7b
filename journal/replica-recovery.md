# Replica recovery

**Problem.** Raft assumes that a node never forgets. If A, B and C acknowledge a write and C is
restored from a backup, C, D and E can elect a leader without it. C cannot see that its disk is old.

## Additions to the designed rule

- **Two rounds at a cold start.** One round of "every replica's position" is unsafe. R acknowledges
  entry e, is wiped, and polls X, which lacks e. X then stores e, and the leader commits it, is wiped,
  and answers R. R has heard from everyone and knows nothing of e. Two consecutive rounds with the
  same incarnations exclude this. It was found by reasoning; 1,000 random schedules do not reach it.
- **A cold start votes before it catches up**, but only in a later term and for a log at least as
  long as any stated. Otherwise `init` and `recover`, where one replica has the data, could elect nobody.
- **A cold start refuses when three disks are known to be lost.** With every position stated, the
  design would continue from the longest log and could reuse serials. A copy is recognized by the
  database file's inode and creation time. Starting a new epoch automatically was rejected, since
  it can bring back a revoked key. An image-level rollback of all disks stays invisible to replicas;
  a federation cache that is ahead raises an alarm.
- **Epochs are Unix milliseconds.** "Stored epoch plus one" repeats an epoch when the backup predates
  an earlier recovery.
- **`init` and `recover` cannot displace a serving quorum**, and `recover` is refused while a survivor
  has a longer log. Under a plain "highest epoch wins", an `init` on one wiped replica would have
  emptied the repository.
- **A failed write is retried** while the replica stays silent. To its peers that is a pause. Exiting
  would turn three full disks into a cold start.

## Simulation

`go test ./internal/repo/consensus -run RandomSchedules -schedules 100000 -timeout 0` runs the real
node on three or five replicas with message loss, delay and reordering, symmetric and one-way
partitions, pauses, crashes before and after a write, compaction, wipes and undetectable rollbacks.
It checks agreement, one leader per term, fresh reads, and service after the last fault.

Seeds 1 to 100,000 had **no violation**: 3,071,591 commits, 4,518,213 confirmed reads, 1,599,621
crashes, 590,985 lost disks and 1,112,554 entries into a cold start, in 575 s on three cores.
`recover` and `replace` have directed tests only.

## Removing the rule

Each part was removed in turn, with 1,000 schedules.

| Removed | Failing schedules | Directed test that fails |
|---|---|---|
| The whole rule (trust the disk) | about 140: lost writes, two leaders, stale reads | six, and on real processes `TestRestoredReplicaFormsNoQuorumWithLaggingReplicas`, where the restored replica served without the acknowledged write |
| Every replica at a cold start (a majority instead) | about 25 | `TestColdStartNeedsEveryReplica` |
| The cold start's bound on a candidate's log | 53 | `TestColdStartVotesOnlyInLaterTermForLongestLog` |
| The cold start's term | 0 | the same |
| The second round | 0 | `TestColdStartNeedsTwoRoundsWithSameIncarnations` |
| The barrier's term | 0 | `TestCatchingUpReplicaNeitherVotesNorCampaigns` |
| No vote while catching up | 0 | the same |
| Resetting the match index | about 620 | |
| Addressing by incarnation | about 300 | |

Wrong guess: that random schedules would catch every part. Four parts are caught only by directed
tests, and removing the cold start's term at first failed no test at all, so one was added.

## P3 on five machines

Five one-core virtual machines ran one replica each, and a sixth ran 15 writers and 10 RRDP readers
on 10 publication points for 360 s, at a 3-second cycle. The clients and the porcupine check are
those of `TestClientHistoryIsLinearizableUnderFaults`. A power loss killed the processes and
discarded writes that had not been fsynced.

| Fault | Count |
|---|---|
| Power loss on one machine | 14, of which 3 also wiped the disk |
| Power loss on two, including the leader | 1 |
| Power loss on all five | 6 |
| Partition of one or two machines, symmetric or one-way | 26 |

The last loss of all five came during a partition, after which two of the three disks that held the
latest 240 serials were wiped.

Result: 24,951 acknowledged writes, 77,250 reads, 10,476 refusals of competing writes and 448
writes of unknown outcome. **All ten histories were linearizable, so no acknowledged write was
lost.** All replicas ended at serial 24,972. The longest gap between acknowledgements was 4.1 s.

## P3 on five machines, with the ledger

The first run's clients were not kept. These are, in `internal/repo/remote_cluster_test.go`:

    go test -c -o repo.test ./internal/repo
    ./repo.test -test.run WriteRemoteCluster -remote-directory DIR -remote-addresses A:7100,B:7100,C:7100,D:7100,E:7100
    pathseal repo run --config DIR/replicaINDEX/repo.toml        # on each machine; then cut their power during:
    ./repo.test -test.v -test.run RemoteClusterKeeps -remote-directory DIR -remote-addresses ... -remote-duration 190s

Five members each publish a key, append its revocation to the ledger and revoke it, in a loop. Five more have two competing writers
and two RRDP readers each. At the end every replica must serve the last acknowledged objects and the same ledger, with each acknowledged entry, in epoch 1.

The one-core machines' disks were capped at 600 operations a second, so that a power loss meets writes in flight. Each run had three power
losses on two machines, two of them including the leader, and six on all five. One disk was wiped after one of the former, and two after two of the latter.
A file that was written without fsync at each start was gone after 31 of the 36 losses of a machine.

| Commit | Acknowledged publications, ledger entries and revocations | Other acknowledged writes | Reads | Lost | Longest start of a replica |
|---|---|---|---|---|---|
| e418af9 | 1,582 each | 3,023 | 16,577 | 0 | 11.9 s |
| 5f2d7c9 before a rebase, with pipelined Raft messages | 2,165 each | 4,297 | 26,658 | 0 | 0.4 s |
| b5d85d5 | 2,091 each | 4,401 | 28,249 | 0 | Not read |
| **0c38544** | 2,085 each | 4,644 | 29,255 | 0 | Not read |

A run at ddb2da2 passed too. In the last three, the faults were the same, but which of the smaller losses included the leader was not read.
All histories were linearizable. The first run showed a fault that no test on one machine can: the start took longer as the log grew, and
as long on every machine. bbolt disables read-ahead, so with an empty page cache each 4 KiB of the log was one disk read. The database is
now mapped with `MAP_POPULATE`. No test in `make test` covers that. The first two runs raised `ledger_revocation_unpublished` after some outages, rightly: the outage fell
between a revocation's entry and its publication.

## Power loss on one machine

`scripts/power-loss.sh` runs the same clients against five replicas, each on its own loop device. A power loss shuts the file system
down without a flush, kills the process and mounts the disk again. Two thirds of the losses hit all five, and a third wipe two disks.

At e364a0d on XFS, 190 s had 39 losses. All 150 losses of a disk discarded a write without fsync. None of 3,102 acknowledged publications,
ledger entries and revocations each was lost, nor any of 6,515 other writes, and all histories were linearizable.

At e914eb1 on ext4, 38 losses lost none of 3,157 and 6,508 such writes.

With bbolt's `NoSync`, the check failed at the first loss of all five, after which three replicas reported their data as lost.
A first version of the script ran `repo init`, whose epoch is the time, and so failed the test's check for epoch 1.

It cannot show a drive that loses, reorders or tears writes in its own cache, because a write that reached the loop device survives
even without a flush. An fsync also commits other files' earlier metadata in these file systems, so a missing fsync of a directory can pass.
The five disks stop some milliseconds apart, their processes see I/O errors before they die, and peers see connections close at once.

## On one machine

`TestClientHistoryIsLinearizableUnderFaults -faults 120 -fault-seed 7` (partitions, pauses, kills,
wipes, restores and cold starts) gave a linearizable history of 16,693 operations.

Trying `repo replace` on a lab showed a fault that the tests had missed: a retired follower still
received heartbeats, so it reported ready and forwarded reports. It now has no leader and alarms.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### How a replica starts

A replica cannot tell whether its disk is current, so it never trusts it at a start.

| Phase | Behaviour | Ends when |
|---|---|---|
| `waiting` | Ignores Raft. | The others commit a barrier entry that it asked for, or all five have stated their term and log position. |
| `catching_up` | Accepts entries. Does not vote or campaign. | It has applied its barrier. |
| `cold_start` | Supports only a candidate whose log is at least the longest stated. | It has applied its barrier. |
| `serving` | Normal operation. | |

Restart replicas one at a time, and wait for `/readyz` in between. Once fewer than three are
serving, **all five** must run before service resumes. `key revoke` works meanwhile if three run.

### Recover

`repo recover` starts a new epoch and RRDP session from one replica's disk. **Writes that this disk
lacks are lost until a CA, federation cache or replica that has them returns.**

1. Stop every replica that you can reach, and copy their data directories.
2. Run `pathseal repo status --config repo.toml` on each. Choose the highest epoch, then log term,
   then log index.
3. There, run `pathseal repo recover --config repo.toml`. Add `--without NAME,NAME` for at most two
   replicas that cannot run.
4. Start the replicas. Each keeps its own log until its copy of the recovered one is on its disk. If one of them has a
   longer log, nothing is copied and the status names it: repeat step 3 there. If the disk of step 3 is lost
   before the copy, begin again at step 1.

Start the federation's caches and every CA before step 4. The new epoch accepts writes at once but serves RRDP only after 30 s (or one
cycle, if shorter), so validators do not see what those holders are about to repair. If no holder of a lost key runs by then, its routes
are unsigned until one does. Behind a cache that has restarted, they are dropped until its routers have the new epoch too: seconds, or up to a cycle without push.

Replicas named in `--without` join when they return, and merge what the new epoch lacks. So do not empty their data directories.

The epoch is the time in milliseconds, so check
the clock first. To back up the repository, stop one replica and copy its data directory.
