# RRDP at federation scale

**Problem.** A standard notification holds the hash of a snapshot for every serial, and a lagging
client fetches one file per serial. With 420 members publishing in a burst and 500 caches, that is
420 snapshots and up to 210,000 requests.

**Chosen.** No RRDP file is stored. The replicated state keeps each delta's objects before and
after, and any retained file is rebuilt on request, so all replicas produce the same bytes. The
snapshot is hashed only when a standard client asks for the notification. Pathseal caches ask for
one merged delta, which is still an RRDP document. They no longer see a hash per delta, so a hash
chain over all deltas detects a mutated one. Writing files eagerly was rejected on the arithmetic
above and not built.

**Decoding.** `encoding/xml` reads text byte by byte: 42 MB/s for 2 kB objects (one run of
`BenchmarkDecodeDocument`). Taking runs of plain text straight from the buffer, and leaving markup
and entities to the library, gives 214 to 231 MB/s (three runs). That made a binary format unnecessary.

**Failover.** Sequential timeouts are either too long for a 3-second cycle or too short for a loaded
machine. Clients therefore hedge, and keep earlier attempts running. Hedging has a consequence that
the first version missed: a refusal from one replica is not definite while another attempt may have
been applied. The client, and a replica that has re-proposed, now report such a case as unknown.

**Load.** `BenchmarkFederationLoad` has 420 members publish at once while 500 mirrors long-poll. The
clients and all five replicas shared the stated cores of a busy 32-core machine, so these are lower bounds.

| Publications | Cores, machine load | Rate | Leader CPU | Leader RSS | Leader disk | Elections after the first |
|---|---|---|---|---|---|---|
| 1,260 | 8, 33 | 137/s | 7.5 s | 85 MB | 8 MB | 0 |
| 15,120 | 4, 220 to 325 | 57/s | 80 s | 190 MB | 57 MB | 0 |

In the first run the clients used 51 CPU-seconds, so they set the rate. In the second, each replica's
RSS stayed between 155 and 239 MB once the history was full, with no trend.

**Memory under continuous rollovers.** Five replicas of the example topology grew from 130 MB in total to
716 MB in 900 rollovers, which looked like a leak. It was the history and the log filling up. From the
first compaction, near 1,000 rollovers, to the end of the run at 1,844, they stayed at 1.1 to 1.3 GB
apart from the two compactions, with sampled peaks of 1.7 and 2.1 GB. Both snapshots had 32 MiB. A replica
holds the history, the log and the encoded snapshot, each about 32 MiB at most beyond the objects, and the
collector doubles that. CRLs grow until their entries expire after about 90 days. One term had no byte
limit: the 256 entries kept after a compaction. None from before the previous compaction is kept now.

**Fuzzing.** The decoders of RRDP documents, publication queries, replies, point URIs and replica
messages each ran for ten minutes with one worker on a saturated machine: 0.8 to 1.6 million inputs
each, and no failure.
