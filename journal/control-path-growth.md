# Control-path costs that grow with the federation's size or age

## Problem

At 2,500 networks and 3,600 signing routers, the targets are: an idle leader at 0.25 cores and 0.3 CPU s per rollover; a replica with ten
years of history that starts in 5 s with 1 GB; and a twentieth of a full download for each cache when all restart.
Profiles of `bench control` ranked the causes: the resident history, one HTTP request at the leader for each cache and step of a rollover,
a round of heartbeats for each long-poll that timed out, and a snapshot for each restarted cache.

## Runs

`bench control --scale 0.2 --history-years 10 --seed 1 --idle 20s --rollovers 4 --skip all-keys,order`: 720 routers, 331 members.
Old and new ran in turn, on a machine whose load was 100 to 480 on 32 cores. Bytes are reliable, CPU times are inflated, and seconds are mostly noise.
The new build precedes the bound on proposals and the mirror's small frames. One later run with both: 0.090 cores, 474 ms, 448 MB, 1.8 s, 203 kB.

| | Old | New |
|---|---|---|
| Idle leader, cores | 0.103, 0.120, 0.101 | 0.084, 0.072, 0.063 |
| Leader per scheduled rollover, CPU ms | 740, 644, 624 | 470, 452, 436 |
| Leader per emergency, CPU ms | 809, 615, 637 | 576, 481, 566 |
| Leader reads per scheduled rollover, MB | 5.5, 5.3, 5.7 | 3.1, 3.3, 3.2 |
| Leader's sockets, a minute after the start | 1,903, 1,833, 1,990 | 1,238, 1,127, 941 |
| Leader's RSS, MB | 944, 918, 954 | 475, 461, 424 |
| A follower's restart, s; its RSS, MB | 6.3, 3.7, 4.2; 834, 851, 806 | 1.8, 3.1, 1.8; 413, 451, 426 |
| A restarted cache, kB of a full download of 5,500 to 5,600 | 3,917, 3,935, 3,923 | 207, 208, 204 |
| Every node starts: s; Raft terms; most sockets | 29, 12, 24; 2, 1, 1; 3,333, 1,993, 2,965 | 8, 17, 8; 1, 2, 1; 2,553, 2,037, 2,438 |
| Median scheduled rollover, s | 1.0, 0.5, 1.2 | 2.2, 0.6, 0.8 |

The cache's target is met at this size. **The others are missed**: five times these figures is about 0.35 cores, 2.2 CPU s and 2 GB.
At full size the ledger alone has 2.7 million entries in 176 MB. It took 9.3 CPU s to open and 3.7 to list its revoked keys, with 557 MB of heap (one run, load 560).

## Each change

The intermediate builds ran once each, so differences in CPU time below about a fifth mean nothing.

| Change | Own gain | Cost |
|---|---|---|
| Entries are packed in chunks of 64, and keys that ended on schedule are packed apart from the rest. Snapshots store the chunks. | Leader's RSS 939 to 498 MB. With 595 routers: heap 211 (an earlier run) to 65 MB; a snapshot encodes in 11 to 17 ms. | Snapshots grow from 18 to 29 MB. Work on all keys unpacks them: `key report` reads in 812 ms and a search in 50, against 508 and 24 in earlier runs. |
| A cache stores its mirror. | 3.9 MB to 0.2 MB for a restart | Disk for up to twice the repository. One frame for the whole mirror raised a cache's RSS from 144 to 232 MB at full size, so it is now written in parts of 1 MiB. At this size: 49-51 MB without a mirror, 54-67 with one frame, 60 in parts (one run). |
| A report omits details that the leader has, and names them by a digest. | Leader's reads 5.7 to 3.7 MB; no CPU gain shown | A mismatch costs one more exchange. |
| A follower multiplexes reports and gate queries over one stream, and long-polls that time out share a read. | Together: sockets 1,978 to about 1,100; 615 to 450 ms per rollover; idle reads 138 to 59-115 kB/s | An idle long-poll lasts up to 375 ms longer. |
| One TLS handshake per processor computes at a time. | While 3,000 clients connect to two processors, an established connection's median request takes 18, 17, 16 ms instead of 307, 494, 193; the slowest 263, 169, 172 instead of 1,694, 761, 902. The handshakes take no longer in all. | A replica's own new connection waits in the same queue. |
| A replica has at most 32 proposals of each class in Raft, and keeps other replicas' connections at its descriptor limit. | With all the above, in one run each at full size: a federation-wide order left the log at 22,900 entries after 50 s, against 42,700 after 60 s. | A write that has waited is validated twice. |

Omitting details without a digest would be wrong: another cache may have delivered different ones in between.
The list of retired keys decides when the serial advances, so its replay in batches must equal that of single entries; a test compares them.

## Not built, and the next limits

- **Per rollover,** the leader still serves a fifth of the caches directly and decodes each report from three caches.
  A rollover involves every router of its island five times, so 0.3 s needs followers that merge reports and answer probe polls themselves.
- **The start** still folds every entry and derives every revocation record, and the snapshot stays in memory beside its chunks.
  The target needs the derived state in the snapshot, and old chunks on disk only.
- **When all keys roll,** a third of a replica's time at full size merges and encodes a delta for each cache.
- **Overload:** a cancelled hedge still closes its connection, a dead replica's clients all move to the next one, and a Raft batch above 128 kB is sent alone.
  HTTP/2 would fix the first, but a cancelled request would then no longer replace a dead connection. The starved start of 420 networks was not repeated.
- Left because the profiles show little: the copy of the publisher map for each write, and a cache's sort of all keys (18 ms per rollover at a quarter of the size).
  Each CA still holds the federation's log, which a recovery needs, and a TLS revocation still resends every CRL.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Overload

| Load | What a replica does |
|---|---|
| Many clients connect at once | It computes one TLS handshake per processor at a time, so established connections go first. Replicas have a queue of their own. A connection that has waited 30 s is closed. |
| The federation has over 255 members | The leader asks each member's cache, once per term, to move to a follower. |
| It reaches its descriptor limit | It closes the oldest connection of the address that has the most, but none of another replica. |
| Writes arrive faster than they commit | It has at most 32 proposals of each kind in Raft. Revocations and leases are kinds of their own, and at most four waiting writes of each member precede another member's. A write whose client gives up while it waits is never proposed. |
| A network has 256 requests in a follower's report stream | The follower forwards its further ones over connections of their own. A streamed response of over 16 MiB becomes an error. |

### Limits and formats

| Item | Limit |
|---|---|
| Object | 4,000,000 bytes |
| Publication message | 96 MiB and 200,000 elements; 8 at once per network and replica, and one above 12 MiB |
| Snapshot and delta downloads without a client certificate | Per replica: 16 at once per address and 256 in all (then status 429), sharing 32 MiB/s of objects |
| Request bodies in progress | 96 MiB per replica for each role of a member (then status 503). Each counts as 16 KiB to 8 MiB. |
| Connections | Three quarters of the file descriptors. A further one replaces the oldest of the address that has the most: an anonymous one, unless those are at most a quarter of the limit. |
| Array in a JSON request | 16,384 elements |
| Retained deltas | 4,096; beyond the newest 8, 32 MiB; beyond the newest one, 128 MiB |
| Deltas in a notification | 256 |
| RRDP document that a cache accepts | 2 GiB, 4,000,000 elements, 8 MiB per element |
| Whole repository, held in memory | 2 GiB, the largest snapshot that replicas transfer |

A replica's memory grows until its deltas and its log have reached their limits, even if the
repository is small, and peaks during a compaction. Allow at least 512 MB.

The data directory holds `replica.db` (bbolt: term, vote and log entries, all with checksums), `revocations.log` and
`snapshot-SHA256`. `superseded-SHA256` is the snapshot of an earlier epoch, until its writes are restored.
The log is compacted every 4,096 entries or 32 MiB. `replica.db` and messages
between replicas have format version 1.

Snapshots and log entries have version 5; `repo status --json` shows `format_version`. Data of v0.1.0 (version 1), v0.2.0 (2),
v0.3.0 (3) and version 4 opens as it is, and becomes version 5 once every replica is upgraded.
