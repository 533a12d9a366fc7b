# What a change costs the caches and the replicas

## Problem

Profiles of a federation-wide emergency at full size, before these changes: a cache used 4.4 CPU s, and a follower 214.

| Process | Shares |
|---|---|
| Cache | RSA 24%, of which a third set up each key again; other parsing and checks of new objects 14%; garbage collection 15%; work on all keys at each read 12%; the mirror file 7%; XML 6%; revocation records 4% |
| Follower | Long-polls that every commit woke 11%, and a third of the Raft loop's time to wake them; XML deltas 11%; pages and batches of revocation records about 20%; TLS handshakes 4% |

Reads were delayed by up to 8 s to hide the work on all keys.

## Changes and their own gains

All figures are from a machine at a load of 200 to 600. **No change has run at full size here.**

| Change | Own gain | Price |
|---|---|---|
| The validator keeps each member's output, and visits it again only after a change of its directories or chain, or a time limit. The cache replaces the keys of the changed ASNs, and applies ROA changes to its table. | `BenchmarkApplyOnePublication`, with the next row: 11.0, 6.7, 6.8 ms to 2.5, 1.7, 1.6; 3.8 MB to 2.3. The ROA part is not measured. | |
| A CA certificate keeps the Montgomery constants of its key (`filippo.io/bigmod`). A new ROA's signature is no longer verified twice. | 79, 80 µs to 46, 45 for a signature | The padding check is ours: one comparison, tested against `crypto/rsa`. |
| A delta is one block for each serial: DEFLATE with the replaced objects as the dictionary, built once for all caches. | `BenchmarkDecodeOrder`: 6,604 bytes for a member to 2,242 | Decoding takes 44 to 51 µs for a member instead of 29 to 37, with half of the allocations. A cache of an earlier release gets XML that is encoded for each request. |
| A long-poll about one member waits on that member's channel, and one for records on the channel of urgent records. | Not measured by itself | |
| A page of records has their signed batches. The log is cut into segments that are signed once, and every cache's cursor is a segment's end. | Not measured by itself. A read has one request and one round trip less. | Records that are not urgent wait up to 100 ms. |
| A write that has waited for its slot is not read and validated again while its member is unchanged. | Not measured. It holds the slot for one exchange with the leader instead of two. | |
| A signer's chain is verified once. The mirror file's encoder keeps its buffers. A command copies the publishers once. | Not measured by themselves | About 3 MB in a cache |
| The pacing by keys and probes is deleted. A cache reads at most once a second, after a burst of four. | Not measured by itself | Routers get up to eight times as many views during an order. |

All together, in `bench control --skip all-keys,restarts`, each build in turn. Its lightweight caches validate nothing.

| | Before | After |
|---|---|---|
| Scale 0.04, seeds 1 to 3. An order: follower, CPU s | 1.09, 0.98, 0.96 | 0.89, 0.77, 0.97 |
| Leader, CPU s | 1.88, 1.66, 1.81 | 1.77, 1.31, 1.89 |
| Follower, MB written | 28, 33, 32 | 20, 19, 22 |
| Last revocation, s | 7.0, 4.7, 5.7 | 4.4, 2.9, 5.9 |
| Scale 0.4 (621 members), one run each. An order: follower, leader, CPU s | 27.4, 33.1 | 17.5, 25.8 |
| Follower, MB written, probes included | 1,953 | 891 |
| Last revocation, s. **Worse;** the machine's load was not controlled, and the cause was not traced. | 44 | 63 |
| One emergency: follower, leader, CPU s | 0.39, 0.96 | 0.25, 0.61 |

## Tried or considered

| Option | Why not |
|---|---|
| `math/big` for RSA: `Exp`, or Barrett reduction | 99 µs, and 56 to 89 µs |
| S2 with a dictionary, which needs no Huffman decoding | Its library has deprecated it, and a wire format lasts. |
| Key lists without a copy | A change still copies two flat lists of 1 MB, and checks one pointer for each member. Routers' sessions and the tests use those lists. |
| More than 32 proposals of a class | By arithmetic, five replicas then commit 2,500 a second at 65 ms, which is what the Raft loop applies. |

## What is left

- A cache verifies about five RSA signatures for each publication, which is now its largest cost.
- Each CA and cache made about ten TLS handshakes in that order, estimated from CPU time. A cancelled attempt closes its connection.
- Compactions took a replica 4.6 CPU s, three quarters of them to grow gob's buffer.
- A change of ROAs still copies the table, and hashes into a map of all ROA objects.
- One emergency costs a follower about six requests for each cache besides the reports. Its profile is flat, and mostly HTTP.
