# BFD: timers in a busy router

## Problem

BFD at 3 x 100 ms must stay up while a re-sign uses every core. A packet that is about 200 ms late
makes the peer drop all routes of a healthy router. The Go scheduler has no priorities.

## Options

`BenchmarkBusyProcessors` runs 20 sessions for ten seconds with GOMAXPROCS=2, beside goroutines that
hash and allocate. The table gives failed sessions in each of three runs, on a shared 32-core machine.
The two designs ran one after the other, not alternately. The worker's runs were also pinned to two
cores, so it had no idle core to use.

| Busy goroutines per processor | 1 | 8 | 16 | 64 |
|---|---|---|---|---|
| In the router: woken only by a timer, polled socket, raw system calls, no lock or allocation (commit e613f76) | 0, 0, 0 | 2, 2, 2 | 10, 6, 16 | 20, 20, 20 |
| In a worker process (chosen) | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

The wrong guess was that a goroutine woken by a timer always runs next. The likely cause, not traced:
only the last of several timers that fire together gets that slot, and the others queue behind
goroutines that each run for 10 ms. A first single run with 8 goroutines had no failure, which hid this.

Not built: a goroutine blocked on the socket, which always joins a run queue; and a thread that keeps
its processor while asleep, which would block garbage collection.

The worker costs one process for a router that uses BFD. It also outlives a killed router for long
enough to send AdminDown. In exchange BFD does not notice a router that is stopped with SIGSTOP, whose
kernel routes still forward.

Against BIRD 2.0, with three signing routers and BIRD all on two cores, BFD at 3 x 100 ms stayed up
through the transfer and re-sign of 950,000 routes in three runs of three.

## Sockets

Each session binds the control port with SO_REUSEADDR and connects to port 0 of the peer. Linux then
delivers by source address, so there is no demultiplexer, and one neighbour's flood fills only its own buffer.

## Lifetime

BFD first stopped with each BGP session, on the assumption that AdminDown is harmless (RFC 5882
section 3.2). BIRD 2.0's log showed otherwise: it treats AdminDown as a failure, and with `bfd on` it
ended a graceful restart a millisecond after it began. BFD now runs until the peer is removed. For a
restart of the whole router, BIRD needs `bfd graceful`.

## GTSM

The listener also serves peers without GTSM, so it cannot have a minimum TTL. Setting one after
`accept` is too late for messages that the kernel has already queued. The listener therefore saves
each SYN (TCP_SAVE_SYN), and its TTL is checked before anything is read.

## Failure during a graceful restart

v0.2.0 only closed the session, so retained routes outlived a path failure by up to the restart time. Dropping them on
every failure would end each graceful restart of a peer such as BIRD, whose BFD stops with its BGP (RFC 5882 section 4.3.2).
Trusting only the C bit would ignore real failures at every peer that leaves it clear, Pathseal included. A failure is
therefore ignored only if the C bit is clear and the last good packet came no later than 0.5 s after the BGP session ended.
A BFD process that outlived its session by more has shown that it does not share its fate.

## The rules in full (moved from the manual)

| Event | Result |
|---|---|
| BFD was up, and packets stop or the peer reports it down | The session closes with "BFD down" (RFC 9384). Its routes go at once, without graceful restart. |
| The same, during a graceful restart | The retained routes go at once. They stay only if the peer's BFD shares fate with its BGP (its C bit is clear) and stopped within 0.5 s of the session's end (RFC 5882 section 4.3). |
| The peer does not run BFD, or disables it (AdminDown) | The session stays up, with the alarm `bfd_down`. |
| The router stops or crashes | The peer gets four AdminDown packets, from 0.4 s after the connection closes, and the next process starts BGP after 0.6 s at the earliest. BIRD 2.0 takes AdminDown for a failure: set `bfd graceful` there to keep graceful restart. So can FRR 8.4 if `bgpd` stalls for those 0.4 s: set `neighbor X bfd check-control-plane-failure` there. |
| The port is taken, or `pathseal-bfd` is killed | `bfd_state` is `unavailable`, with the alarm `bfd_down`. The next session tries again. |

`pathseal peer list ROUTER --json` shows `bfd_state`. A child process, `pathseal-bfd`, exchanges the
packets, so load in the router does not delay them. BFD therefore tests the path and the host; the
hold timer detects a router process that hangs. When that process resumes, it drops the routes of each
session whose hold time it has missed.

## The worker's priority

A quarter of the `continental` preset with BFD ran 125 routers on each host of 8 cores, at the lab's niceness of 15, which the workers inherited. Sessions without a fault
ended 72 times, four of them after convergence, and the audit failed. One router usually lost several sessions at once, so its worker was starved, not a path.
The worker now takes a niceness of -5 where it may. The package grants no `CAP_SYS_NICE`, because a router with a host of its own has no such competition.
