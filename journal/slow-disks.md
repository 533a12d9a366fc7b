# Replicas on slow disks

## Problem

On an overloaded machine, two labs with 3-second cycles had stale views with no fault injected. In
one, the leader was silent for longer than the 0.4 s election timeout, and the term then rose from
2 to 9 in 6 s. The logs fit writes of about 0.7 s; disk latency itself was not recorded.

A replica's loop waits for each write, which had two effects:

- A writing leader sent no heartbeat, and a writing follower no response, so an election began.
- A candidate retried after 0.1 to 0.8 s, before the voters had stored their votes, so no election ended.

## Options

| Option | Result |
|---|---|
| A longer election timeout | Not built. It delays every failover. |
| Asynchronous storage writes in the Raft library | Not built. Reads would continue during a write, but the recovery rule assumes that a reported status is durable. |
| Keepalives during a write, and an election timer that waits for twice the replica's own write time | Chosen. Neither acknowledges an entry or confirms a read. |

Keepalives end in time for an election 2 s into a write, so a leader with a hung disk is replaced.
At cycles of 16 s or more the election timeout is already that long, and none is sent.

## Measurements

`strace` delayed each `fdatasync` by 350 ms (0.7 s per write) in `revocation-during-resign` without
push, three runs each, at a load average above 700 on 32 cores.

| | Before | After |
|---|---|---|
| A replica served within 90 s | 0 of 3 | 3 of 3 |
| Elections after the first | | 0, 0, 0 |
| Stale-view warnings | | 0, 1, 0 |

The two changes were not measured separately. Reads still wait behind writes, so disks that stall
for about a cycle make views stale.

## Idle CPU

An idle 29-process lab with 3-second cycles used 0.37 to 0.39 cores: replicas 0.18, proxies 0.07,
caches 0.07, routers 0.05, CAs 0.02. Heartbeats every 100 ms instead of 50 ms give 0.32 to 0.33
(three 10 s samples, both labs running at once).

## Flushes in an emergency

Eight tests failed in one run at a load average above 200. Seven missed the emergency deadline of 1.8 s, at 3.9 to 6.2 s.
In one of them the revocation was requested after 1.1 s and acknowledged 5.0 s later, half of that behind the publication of the
next standby. In the eighth, a command gave up on a standby CA whose repository had not answered for 1.6 s; it now waits.

From the decision to revoke to the acknowledgement, the CA flushed five times in sequence before the repository's own writes:
the event log, and file and directory for each of two state files. A publication in progress added its own, and three more while
its acknowledgement was saved. Now the revocation of a recorded emergency is sent while all of these run.

With `strace` adding 100 ms to every flush, both labs running at once at a load average of about 150, from start to acknowledgement:

| | Seconds |
|---|---|
| Before | 6.4, 3.6, 4.1, 4.1, 3.2 |
| After | 2.5, 2.7, 2.7, 3.6, 2.5 |

The changes were not measured separately. The repository's writes, of two flushes each, remain.

The guess that a disk stall caused the failures was at best incomplete: they recurred after this change, while Linux reported
CPU pressure of 59% and I/O pressure of 11%, with other test runs on the same machine. The scenario files had their own limit of one lab per core, on top of one per core for the
other tests. All tests of a package now share a limit of one lab per two cores. No deadline or scenario changed.
