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

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Endpoints

| Path | Caller | Purpose |
|---|---|---|
| `/slurm.json`, `/slurm-padded.json` | anyone | The revoked keys whose certificates may be published, for standard validators. |
| `/ta.cer`, `/ta/SKI.cer` | anyone | The first trust anchor certificate, and those of later keys. |
| `/v1/trust` | anyone | The trust anchor, its key successions and the TLS revocation list. A cache reads it when the `Pathseal-Trust-Hash` header of an update changes. |
| `/rrdp/notification.xml`, `/rrdp/SESSION/SERIAL/{snapshot,delta}.xml` | anyone | Standard RRDP. The bytes are identical on all replicas. |
| `/rrdp/update.xml?epoch=&serial=&history=` | anyone | One RRDP delta from that serial to the current one; the snapshot if the serial is too old or the history hash differs. Headers carry the signed position, the new history hash, the number of replicas and the cursor of the revocation records. With `ended_origins=VERSION`, a changed list of ended origins precedes the document. With `recent`, a replica that has a later serial may skip the confirmation and send `Pathseal-Read-Age`, at most 9 s or 0.1 cycle. |
| `/rrdp/wait?epoch=&serial=&timeout=` | anyone | Long-poll for a later position, for at most 20 seconds. |
| `/v1/publication` | CAs | POST an RFC 8181 query; `Pathseal-Position` gives the position. GET reads the objects back. |
| `/v1/publication/upload` | CAs | A batch of ROAs that a later query publishes. |
| `/v1/lease`, `/v1/record` | CAs | Acquire or renew the lease; replace the record. |
| `/v1/lease`, `/v1/member-watch` | hosting processes | Their own lease; one long-poll for the changes that concern any of their members. |
| `/v1/prefix-removals` | the trust anchor | The announced removals that no longer affect another prefix. |
| `/v1/member-objects/ASN` | the trust anchor | One member's objects, for its retained origins. |
| `/v1/member-enrolments/ASN` | the federation's operators | The enrolments for which a member has a published certificate. `federation revoke` waits on it. |
| `/v1/federation-clients` | the federation's operators | The federation's nodes that have connected to this replica, with their TLS root. |
| `/v1/tls-renewal`, `/v1/tls-renewal-queue` | anyone; CAs | Queue a signed renewal request, at most 256 per network and 8 per key; collect and answer them. |
| `/v1/roster` | CAs | The member's signing routers. |
| `/v1/log/…`, `/v1/archive/…` | CAs, operators, the federation's caches | Commit to, read and return the logs. |
| `/v1/ledger/…` | CAs, operators | Append to and read the ledger. |
| `/v1/revocations…` | see there | Revocation records, also without a quorum. |
| `/v1/reports…` | caches, CAs | Router reports and rollover gates, forwarded to the leader. A follower passes the requests of all its clients over one stream, `/v1/replicas/reports`. |
| `/v1/replicas/clock` | replicas | This replica's own time. Every response's `Date` header has the repository's, the median of the replicas' clocks. |
| `/v1/status` | any identity | What `repo status` shows. |

Pathseal's publication and RRDP clients start with the first replica of their list. They also ask another, in a random order, when one makes no progress for a
fifteenth of a cycle (0.1 to 3 seconds), and use the first complete answer. After two slow answers in a row they wait up to
five times as long, within those 3 seconds. With cycles below 45 s, that keeps them from multiplying the load of an overloaded repository.
