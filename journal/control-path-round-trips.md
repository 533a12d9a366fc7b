# Round trips and work per change on the control path

## Problem

At 2,500 networks, with sites 20 to 40 ms apart, an emergency on a minor key took 1.7 to 2.4 s against a target of 0.5 s. The leader needed about 2 CPU s
for a rollover (0.3) and 0.3 cores when idle (0.25). A replica with ten years of history needed 11 s to start (5) and 2.1 GB (1).

## Round trips

The machine has no `netem`, so a [scenario](../simulation/testdata/emergencies-across-sites.json) of the simulator puts five members and each replica 30 ms apart.
Computation takes no virtual time, so the times count round trips. A scratch build logged each request. Through a follower:

| Step | Before, ms | After | Change |
|---|---|---|---|
| Two waves of the drain | 293 | 280 | None here |
| The CA reads the ledger before a commit | 100 | 0 | A commit's answer names the member's last position. The CA skips the read if its long-poll has brought that. |
| A commit | 151 | 91 | The first attempt builds on the replica's applied state. Its command states what the validation read, and has no effect if that has changed. |
| A long-poll returns after a commit | 60 | 0 | Committed news that is ahead of the client needs no quorum. |
| A cache reads the change | 91 | 30 | The replica states the age of its last confirmed read instead of making one. Scheduled and requested reads are still confirmed. |

Seeds 1 to 3, at commit 550ca37f and its parent, in ms:

| | Until the acknowledged revocation | Until `--wait` returns |
|---|---|---|
| Emergency | 545, 631, 543 to 465, 465, 462 | 1,070, 1,143, 1,037 to 657, 657, 658 |
| The same with `--all-keys` | 1,092, 1,064, 1,061 to 638 each | 1,647, 1,559, 1,554 to 862, 832, 832 |
| Scheduled | 795, 827, 799 to 557, 553, 556 | 1,222, 1,170, 1,141 to 809, 804, 806 |

The guess that the Raft transport was the limit was wrong: it already overlaps four batches. Rejected without being built:

- Proposing without any further precondition. A lagging follower would validate against a trust anchor's point or a revocation that was replaced before the request.
- One precondition for the whole state. It fails whenever any other member writes, which doubles the log under load.
- A follower that confirms a read by asking its peers for their last index. That saves one round trip, but needs its own argument about emptied disks and epochs.

The commit and the revocation's request leave together, so one of them opens a connection, which costs two more round trips.

## Work per change

Old and new ran in turn, at load averages of 70 to 440 on 32 cores.

| Change | Own gain | Cost |
|---|---|---|
| Each delta is hashed and encoded once; a merged one copies those bytes. | `BenchmarkMergedUpdate`: 6.3, 6.6, 5.9 ms to 0.23, 0.25, 0.28 | Up to 25 MB. Sharing whole responses was rejected: while serials advance, few caches ask for the same range. |
| The validator keeps its children and its ROAs unless they change, and sorts runs of keys. | `BenchmarkApplyOnePublication`: 45, 36, 42 ms to 7.2, 8.8, 9.6 | |
| It keeps no parsed router certificate. | A cache at 500 networks: 59, 59, 63 MB to 53, 48, 48 | |
| A router compares record sets by pointer, and sorts integers for its lists of missing keys. | `BenchmarkAdoptOneRollover`, with 14,400 records: 37, 33, 31 ms to 7.4, 7.9, 7.1 | |
| An emergency leaves the expired keys of its router alone, and a start drops their records. | Deriving and exchanging them was a third of a follower's profile in an order with ten years of history. The derivation at a start: 3.7 CPU s in an earlier run to 0.5. | After such a start, readers of that replica's records begin again. |
| Raft holds a snapshot's name, and the ledger shares the bytes that it was parsed from. | With the row above: the RSS below | A damaged file needs a new compaction, which the leader starts. |
| The leader of over 255 members asks their caches to leave, once per term. | Leader's writes per rollover: 2.4 MB to 1.0 | Followers write a quarter more, and a cache may lose its nearest replica. |
| Periodic lease renewals share a confirmed read. | Idle leader: 0.064 to 0.075 cores to 0.030 to 0.046 | A confirmation that meets one waits up to 375 ms. |
| Clients try the other replicas in a random order; replicas have their own handshake queue. | Tested, not measured under load | |
| Old keys are unpacked in parallel, and none for a search. | With the smaller heap: the read of `key report` 1,048, 1,020, 936 ms to 473, 614, 554; a search 59, 70, 71 to 7, 11, 8 | |
| The check for long JSON arrays scans bytes. | It was 6% of the leader at full size; not measured since | |

Together, with other changes to the gates meanwhile: `bench control --scale 0.2 --history-years 10`, seeds 11 to 13, at 0259c627 and 55b86852, which precedes the shared renewals.

| | Old | New |
|---|---|---|
| Leader per scheduled rollover; per emergency, CPU ms | 519, 700, 489; 556, 526, 539 | 353, 338, 405; 265, 344, 453 |
| Follower, the same | 180, 260, 209; 218, 217, 228 | 171, 178, 151; 135, 188, 185 |
| Federation-wide emergency: leader; follower, CPU s | 20, 35, 36; 19, 18, 24 | 10, 16, 17; 11, 9, 11 |
| Its last member, s | 35, 44, 85 | 36, 25, 35 |
| Median scheduled rollover, s (the lightweight nodes are starved) | 0.7, 1.1, 0.8 | 1.0, 1.1, 1.0 |
| Idle leader, cores | 0.058, 0.062, 0.075 | 0.073, 0.075, 0.064 |
| A restarted cache, kB | 208, 206, 205 | 238, 240, 257 |

The ledger of 2,500 networks has 2.7 million entries. Scratch builds that accept `--history-years 50` gave it to the same 500 networks, at 0259c627 and 096cd53a:

| | Old | New |
|---|---|---|
| Leader's RSS, MB | 1,710, 1,582, 1,893 | 1,052, 899, 984 |
| A follower's restart, s | 7.9, 7.2, 7.4 | 8.4, 6.9, 6.2 |
| Its RSS then, MB | 1,256, 1,291, 1,250 | 790, 793, 796 |

## What remains

At full size (one run, commit 3999a5fe) a minor key took 1.5 to 2.0 s, and three emergencies in 14 s cost the leader 11 CPU s and a follower 4.5 to 5.9.
**Both targets are missed, and so are the replica's.** RRDP is now under 4% of a follower, and reports are nearly half of the leader.

- The drain took 1.0 s, and the revocation 0.5 to 0.9 s more, which is over five times its round trips. Presumably its record, which every cache fetches and every router applies
  first, takes the processors that the CA shares with 100 routers. That was not traced.
- Followers that merge reports, and a binary encoding of them, would take most of the leader's work.
- Publishing the next standby with the revocation would save one of a rollover's two publications. It was not built: that commit would queue with an order's replacements instead of ahead of them.
- The start is the fold of every entry, which waits for memory. Editing routers in place made no measurable difference. The target needs the derived state in the snapshot.
