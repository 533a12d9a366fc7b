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
