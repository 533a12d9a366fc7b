# Ordinary updates at a busy router during a storm

## Problem

After [re-signs by record](resign-by-record.md), the update p99 during a storm with batch signatures was 34 to 44 ms, worse than v0.3.0's 29 to 34.
The mean wait for the table's lock over all routers was only 0.35 ms, so that entry blamed lock holders that had lost their processor.

## How the cause was found

An experimental build logged every transaction, lock wait, read and timer delay of over 2 to 4 ms, with its process. Nearly all of the longest were in **one**
router. Its ordinary commits waited 10 to 17 ms, although no transaction lasted over 9 ms, and most bulk dequeues 3 ms or less.

Go's `sync.RWMutex` admits all waiting readers between any two writers. A router with many sessions always has bulk dequeues waiting, and several sessions' readers
with an ordinary update each. So the nth of those waited for n dequeues. `bulkMutex` bounded the wait of one update, but not that of a queue.

## Design

A bulk transaction now waits until no short update is pending (`rib/update_priority.go`). After 16 short updates it goes ahead regardless, so a flood cannot starve it.

## Each change by itself

One lab of the `storm` preset with batch signatures on 32 idle cores without IFMA, seed 51021, with the settings changed in turn at run time. A cell has three runs of three
rollovers each, without an audit. The instrumentation is included. The idle p99 was 6.1 to 6.8 ms, and 100 ms in one run of the second row, for a cause that was not found.

| Variant | Update p99, ms | Median, ms | Re-sign, s | CPU, s |
|---|---|---|---|---|
| Before | 52, 51, 40 | 14, 14, 13 | 0.34, 0.38, 0.31 | 6.7, 6.9, 6.2 |
| Queued updates first (kept) | 27, 30, 25 | 7.2, 7.5, 7.2 | 0.34, 0.36, 0.32 | 6.7, 7.0, 6.5 |
| The same at niceness 10 | 22, 30, 25 | 6.9, 7.2, 7.1 | 0.34, 0.36, 0.33 | 6.9, 7.1, 6.7 |
| The same with dequeues of 0.6 the size | 24, 21, 25 | 6.9, 6.1, 7.8 | 0.35, 0.36, 0.34 | 7.0, 7.1, 6.9 |

Smaller dequeues may gain 4 ms, for up to 5% more CPU time, whose own target is barely met. Single runs of other variants, without the change, on another host:

| Variant | Update p99, ms | Re-sign, s | CPU, s | RSS, GB |
|---|---|---|---|---|
| Before | 50 | 0.33 | 6.4 | 3.10 |
| Niceness 19 | 33 | 0.31 | 6.3 | 3.12 |
| Commits a quarter as large | 40 | 0.40 | 8.1 | 3.11 |
| The same, and dequeues of 0.37 the size | 31 | 0.41 | 8.5 | 3.08 |
| Two slots; one slot | 42; 28 | 0.30; 0.32 | 6.2; 6.4 | 3.15; 3.13 |
| 12 MiB of garbage during a burst in place of 32 | 53 | 0.31 | 6.4 | 3.11 |

Five more variants were lost to a busy hypervisor, under which the unchanged build had a p99 of 103 ms.

## Distance to the roofline

The limit is the idle p99 of 6 ms. An update crosses about five routers, and at each it can wait for one bulk transaction of up to 3 ms, or longer if that loses its processor:
24 routers share the 32 cores, and use 20 of them on average. That accounts for the remaining 15 to 20 ms. Meeting the target of 10 ms above idle takes transactions a
quarter as long, which cost 30% more CPU time above, or dequeues that do not exclude commits, which is a redesign of the table.
