# The federation-wide emergency

## Problem

A vendor's flaw exposes the keys of every member. In v0.3.0 the federation had to wake each member within the hour, or revoke keys one by one,
which drops their routes. The target is 120 s for 2,500 networks and 3,600 signing routers, without a withdrawal for a member that answers.

## What the order says

| Option | Result |
|---|---|
| List the keys | 7,200 SKIs are 144 kB. Every CA copies the federation's log, so the replicas would send 360 MB: members × keys. Not built. |
| Cover keys by the dates in their certificates | Survives a recovery, but trusts each member's clock and word. Not built. |
| **Cover the keys that precede the entry in the ledger** | One entry of constant size. Chosen. |

A recovery moves restored entries to later positions. Restored orders, and keys from before the order's epoch, are therefore compared by time.
A key's time is that of its certificate. That has only whole seconds, so a key from the second of its router's emergency on counts as a replacement.

A CA keeps no state about an order. It starts an emergency for each router that has an unrevoked covered key, under an ID made of the order's
and the router's name. A late start, a restore and a takeover thus need no code of their own. All routers of a member start in one pass of its
event loop, so their keys are one publication and pass the stage gate together.

## Why it is not 3,600 ordinary emergencies

An ordinary emergency revokes a key after 5 s without an answer from its router, and after a drain of half a cycle or a stall. Under the load of every key
rolling, those timeouts would drop routes of members that answer. It is also expedited: each awaited position wakes every cache's long-poll
with the list of all awaited positions, its CA polls four times a second, and each revocation is also a signed request to the replicas. That is members × caches.

An ordered emergency has the order's deadline as its only one, and takes the batched path of scheduled rollovers. An ordinary emergency still overtakes it.
If the router does not answer, the key drains without a switch: a stopped router's key goes when its peers have dropped its routes,
and a router that only its CA cannot reach keeps its key until the deadline. The stage keeps the emergency's 0.1 cycle, because the relay and pending routes cover
a router that lacks the key. In an island of unknown extent the drain lasts 0.1 cycle; the two cycles of a scheduled stage and of its drain would pass the deadline.
Both shortcuts lost routes, and [were replaced](order-gates.md).

Two scans at the replicas grew with members × keys, and are gone: deriving records after an emergency visited every key, and each read by a cache
after a write visited every entry to find the ended origins.

## Stopping a router whose CA is down

| Option | Result |
|---|---|
| A new RTR PDU with the order | The router cannot tell whether its key precedes the order, and v0.3.0 routers ignore it. |
| A revocation record with a future time | Changes the merge order and every reader of records. |
| **The cache shortens the key's expiry** | Routers of both releases already leave a key three cycles before its expiry. Chosen. |

Replicas list the keys that are left from two cycles before the stop, when running CAs have finished, and renew the list by time and not per
revocation. The list is one replica's word, so a cache keeps the expiry over two cycles ahead of its read: a lying replica can make the routers behind it send unsigned
routes, but no fresh view loses a key.

A standard cache has no expiries, so its router signed past the deadline and its routes were withdrawn (`standard-cache-signer-misses-order-deadline`).
Its Pathseal peers have the shortened expiry, and already name revoked keys to it. They now also name the keys of its own network that are about to expire,
which needs no message of its own: 0 routes lost in three runs. Naming them to every peer would exceed the list's limit in an order of 7,200 keys.
If the peer has only standard caches too, nobody on that session knows of the deadline.

## Revoking at the deadline

`key_revoked_by_federation` needs a signature per key in the federation's log, which every CA copies: members × keys again. The trust anchor instead
appends ordinary `key_revoked` entries to the ledger alone, 512 per Raft entry. A v0.3.0 CA obeys those too. The records restore them after a recovery,
and the trust anchor, which keeps no state either, would repeat them.

That left the keys valid while no trust anchor ran (`stopped-anchor-misses-order-deadline`). The order already is the federation's signed decision, and the
trust anchor only sent back a list that a replica had computed. So the leader now appends the entries itself, and the endpoint and the trust anchor's loop are gone.
The audit no longer excuses a late revocation by a fault of the trust anchor alone.

## Naming the members that must act

A lease has no time in the replicated state, and an idle CA asks the leader only every 30 s. But every CA keeps a long-poll on the ledger open at
some replica, so the union of the replicas' open polls shows a killed CA at once. The order ends those polls, which shows a hung one 3 s later.

## Measurements

Single runs on a shared 32-core machine under a load of 20 to 200, with the default timers. Seconds from the order to a member's last revocation.

| Run | Members; keys | Median | Slowest |
|---|---|---|---|
| `bench failures --federation-wide --no-faults --seed 11`, `regional`, twice | 45; 288 | 1.7, 2.5 | 2.9, 3.7 |
| The same with the standing failures, seed 12: members without a fault | 33 | 2.3 | 2.6 |
| All members of that run | 45; 288 | 2.3 | 109.9 |
| `bench control --scale 0.1 --seed 5` | 155; 720 | 7.3 | 8.1 |

Every audit passed, and no key was left at the deadline. In the last run the leader spent 21 ms and wrote 805 kB per router, against 15 ms and 544 kB for a
scheduled rollover of every key, which publishes one key per router instead of two. Every cache still reads every publication, as in any rollover.
A run at scale 0.3 failed under a load of 350 in its scheduled phase, before the order. So neither the growth nor the target's size is measured.

## What failed

- The audit first took orders from the lab's request log. A request can take effect without an answer, so it now reads them from the ledger.
- It also gave an order's new keys the exemption of an emergency's, which labelled 365 and 405 prefixes that churn withdrew as lost by `emergency`. That now needs a staging that timed out.
- After a recovery, keys were first compared by the time of their first ledger entry. But `key_published` is not restored: the repository derives it again, with the
  current time. So an order missed each key that was newer than the backup, and reported its member as done (`order-covers-keys-that-the-backup-lacks.json`).
- Coverage by position missed a key that a cut-off CA had issued before the order and published after the deadline; the router then signed with it
  (`late-published-key-escapes-order`). The ledger cannot tell that key from a later one of a CA whose clock is behind. The CA knows its offset, so it compares the times and replaces the key.
  That still left the key valid if the CA stopped after publishing it. A manifest now states its real signing time, so the key's age is the difference of two times
  on one clock. The replica records the certification at that age if an order lies between, and the deadline and the progress table then count the key.
  The manifest's number and `thisUpdate` were rejected as that clock: both stay ahead after a correction, and every new key would be revoked meanwhile.
- A CA that was paused past the deadline read the order before the revocations, and its emergency added a second, later row to the key report. The report now omits it.
- The simulator's first order found a false violation: a view that brings a missing key and changes a ROA records the latter as the cause (`order-meets-late-roa-change.json`).
