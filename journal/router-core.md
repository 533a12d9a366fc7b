# Router core: tables, locking and flow control

## Problem

The federation holds 1.6 billion best routes, and a legacy router may use 100 MB. A rollover must keep
all cores busy while an ordinary update crosses five routers in 50 ms. The drain gate needs proof that
no UPDATE with the old key is in transit. These choices were made on paper before the first run;
measurements are in the entries on speed and scale.

## Tables

| Option | Cost per unsigned route, estimated | Verdict |
|---|---|---|
| Route structs linked per prefix | 24 bytes or more, and one cache miss per route in selection | Rejected |
| One array per peer, by dense prefix index | 4 bytes | Chosen |

The arrays are anonymous mappings grown with mremap. Unwritten pages cost nothing, so the arrays for
signatures, unusable routes and arrival times are free for peers that never use them, and the
collector's heap goal does not double the table.

The index by key is a 512-bit set of prefix blocks per key, not a list of routes. A list costs 8 bytes
per hop and two cache misses per re-sign, in the hottest path, to speed up an event that is rare and
normally finds no route. A revocation reads the 4-byte entries of the marked blocks and touches only
dependent routes. This departs from the letter of "visits only dependent routes".

## One lock

Sharding by prefix hash was rejected on paper: the five prefixes of an UPDATE land in five shards, which
stores their attributes five times and breaks packing on output. With one mutex taken per batch, only
array updates are serial. Parsing, hashing and curve arithmetic run outside it.

A batch verified under an old view needs no second pass. Removed keys carry a flag that the commit
checks. For added keys, ROAs and policy, revalidation first waits for the peer's batch in progress.

## Markers in place of reordering in the receiver

The design has real changes overtake re-signs in the socket buffer and in the receiver. Nothing can
overtake inside TCP, and a receiver that reads ahead needs a queue as large as the storm. Pathseal
routers instead acknowledge batches, and the sender keeps all but a small window of re-signs in its
bit set. Toward other BGPsec software only `TCP_NOTSENT_LOWAT` limits the backlog.

That alone proved too slow, and reordering in the receiver was added within the window: see
[router-speed.md](router-speed.md).

`SIOCOUTQ` was the first idea for "unacknowledged output". It is wrong behind any TCP proxy, which
acknowledges bytes that the peer has not seen. It remains the evidence for peers without markers.

## Signing once per target AS

Storing own signatures costs 64 bytes per route and neighbour. Parallel sessions to one AS share a
16,384-entry cache instead, so they sign once while they advance together and twice when one lags.

## A fault found while writing a test

A single view that added the new key and removed the old one dropped the verified predecessors of
pending re-signs before promoting their successors.
The router now adds the keys, promotes, and then removes, and renews the view's age only at the end.

## MRT without GoBGP

GoBGP's TABLE_DUMP_V2 decoder slices without bounds checks (`Rib.DecodeFromBytes`), so a truncated record
would panic. The reader uses cryptobyte and the router's own UPDATE parser; GoBGP checks the writer in a test.
