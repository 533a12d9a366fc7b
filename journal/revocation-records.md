# Revocation records

## Problem

In v0.3.0 a router inferred a revocation from a key's absence, and kept it out with rules on epochs, serials and rollbacks. Three lists
told caches the rest: the federation's revocations, the retired keys (8,192, and 1,024 per member) and the keys that a recovery had
restored. A rollback still made revoked keys valid (11, 283). A revocation needed Raft, so one dead and two restarted replicas stopped all of them
(12), and a request that Raft had not taken was missing from the key report (344). Each rollover made every cache read the whole retired list, and every
router rewrite its whole file.

## Decisions

**Records are a join semilattice outside Raft.** Fields merge separately: the highest cause, the earliest time, the latest expiry. A union
needs no order, so a replica that does not trust its disk can still acknowledge a write, which it cannot do for Raft.

**Committed revocations are derived, not sent.** Every replica computes records from its applied ledger, and does so before it answers a read.
That one function covers scheduled revocations (fenced by the lease, as their commit is), the end of an enrolment, CAs of v0.3.0 and
the history before the upgrade, and makes their records linearizable. The design had an adapter for old CAs; none is needed. Only an emergency has the second way,
and the leader imports it into the ledger, so CAs, the refusal of publications and the key report needed no second source.

**A requested record is not linearizable.** A read from a replica outside the acknowledging majority could lack it. A round among the replicas for each read would close that, at
four more requests per batch of reads. Instead every replica long-polls every other, and an operator's request also waits for the ledger entry when there is a leader.
The remaining window is a few round trips, against a promise of two cycles.

**Two replicas sign a batch when it is served.** The first version had one signature, so one compromised replica could revoke any key for good, where v0.3.0 checked the
trust anchor's signature on final revocations. The options were:

| Option | Why not |
|---|---|
| The requester's signature alone | It expires or is revoked, typically right after an emergency. Derived records have no requester, and a cache does not know a key's owner. |
| Signatures stored with each record | They expire or are revoked with a replica's certificate, and a new cache would verify two for each record of 90 days. |
| Each cache counts the replicas' logs | Every cache would poll every replica, and one that reaches a single replica would learn nothing. |
| A majority's signatures | A cache has no reliable count of the replicas, and a record would wait for a third replica. Two suffice against one compromised replica. |

So a page only lists records, and the reader asks the same replica for a batch of those that it lacks. That replica has a peer sign the intersection of their versions, and shares the result
among its readers. A record without a second signature stays in the reader's list and is asked for again, so it blocks neither the cursor nor later records. Among replicas the requester's signature
also counts, which lets the last disk that has an acknowledged record pass it on. The cost is a round trip to the replica and one to its peer for each read with new records,
about 1 kB, and that a replica which runs alone passes on nothing. A batch whose signer's certificate has expired or been revoked cannot be returned. Routers trust their caches and get no signature.

A replica that forges Raft messages can still put a revocation in every ledger, as in v0.3.0, where the others then withheld the key. Only records derived from commits that their authority has signed would
end that, and CAs of v0.3.0 sign none.

**An emergency without a leader succeeds once the router has switched.** A CA without a quorum may be superseded, and then knows only some keys. But a router refuses a key under an older lease than it has seen,
so its switch proves that the old keys are the ones to revoke. The command exits with 0 when the replicas have their records. It does not for `--all-keys`, which must publish, or for a quarantine, which must outlive the CA.

**A cursor is the length and hash of a log's prefix.** Each node has its own order. With the hash a rollback or another replica shows as a mismatch, which selects the whole log,
and the reader then sees what the replica lacks. No epoch or identifier is stored.

**Records arrive with the keys that replace theirs.** The first version pushed them to routers as unsolicited PDUs. On review, a returning router would then drop the old key a
moment before it had the new one, and with it the predecessors of its pending routes. Records now precede the answer to a query and apply with it, and a cache that is behind a record's replica holds the record back for at
most one refresh timeout. Scheduled records end no long-poll, which keeps the pacing of reads while hundreds of keys roll.

**What stays of the lists.** The ledger's retired list decides which commands advance the serial, so replaying a stored log needs it, and v0.3.0 caches read it. Nothing else does.

**The SLURM file names the ASN** for a member's revocation. It filtered by SKI alone, so listing every revoked key would have let a member remove another's key by revoking a copy.

## Results

| Per rollover | v0.3.0 | Now |
|---|---|---|
| A cache reads, with 0, 700 and 5,600 retired keys of other members | 6.6, 84 and 628 kB | 8.5, 8.6 and 8.6 kB |
| A router writes, with 3,400 keys in its view and 10,200 revoked | 3.2 MB | 354 B, and about 200 B for each further cache |
| The same with 51,000 revoked (v0.3.0) or 81,600 (now) | 14.9 MB | 354 B |

    go test ./internal/repo ./internal/router/view -run 'BytesThatACacheReads|BytesWrittenPerRollover' -v

The first row counts HTTP headers and bodies, with v0.3.0's request answered by a current replica; a cache whose long-poll and read overlap fetches the record twice. The router's figures for v0.3.0 are
the size of its file for the same synthetic history. A member's own CRL still grows with its last 90 days.

In the scenarios' lab with default timers, on a machine at six times its cores' load, three `key revoke` commands took 46 to 69 ms and 7 to 8 Raft entries in v0.3.0, and
62 to 101 ms and 2 to 4 entries now, with the CA on its authority log. The command waits for the CA's withdrawal in both. The record itself needs no entry and one fsync, in parallel on each replica.

## What standard protocols cannot do

**36.** RPKI has one revocation of a router key, the issuer's CRL, and the trust anchor cannot sign that. It could only revoke the whole member. So a standard validator without the SLURM file serves a key until
its CA acts. A Pathseal router with any Pathseal cache now applies the record whichever cache provides its view, and the SLURM file covers members' revocations too.

**319.** A standard cache that withdraws a key and announces it again sends the same PDUs, session and serials whether the key has returned or the cache has loaded older data, as StayRTR does.
Waiting for a further change does not help: a validator that follows a rolled-back repository changes too. The router keeps the key out, and a later read by a Pathseal cache restores it.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

A revocation is a record, one per router key: its ASN, SKI and public key, the cause, the time of the revocation and the expiry of its
certificate. **A node that has a key's record never accepts that key again**, whatever the repository's epoch or serial. The key's CA
also withdraws the certificate and lists it in its CRL, for standard validators.

| Cause, from the lowest | Meaning |
|---|---|
| `unknown` | The CA published a revocation without giving its cause. |
| `scheduled` | A scheduled rollover replaced the key, which is retired. |
| `member` | The member's enrolment has ended. |
| `emergency` | The key is compromised, or its router had an emergency after the key's retirement. |
| `federation` | The federation has revoked the key. |

Routers treat every cause but `scheduled` as an emergency. Two versions of a record merge into the higher cause and the earlier time,
so their order of arrival does not matter.

### Who can revoke a key

| Way | Needs |
|---|---|
| A revocation in the ledger: a CA's entry or publication, or the end of an enrolment. Every replica derives its record. | A leader, and for a member's CA the lease. A scheduled revocation has only this way. |
| A request to any replica: `key revoke`, or a CA's emergency | A signature with the TLS key of an operator or CA of the key's member, or of the federation, and a majority of the replicas running on any disks. No leader and no CA. |

Each replica verifies the request itself. The record goes to the caches once two have it, and is acknowledged when a majority has fsynced it. So it works while
the replicas wait for a cold start. A request that fails with `not durable yet` may still take effect: repeat it.
The leader then adds the revocation to the ledger, where the key's CA and `key report` find it.

**One replica's word is no record.** A cache takes a record only with the signatures of two replicas, unless its `repository` lists a single address.
So a cache that lists several addresses refuses to read a repository of one replica, and raises `repository_read_failed`.
A replica takes one in the same way, from its own ledger, or from the requester's signature. Raft tolerates no Byzantine member,
so this does not cover an entry that a replica forges in the replicated log, or in the ledger that it serves to the key's CA.

A CA key alone, a router and a cache can revoke nothing. A member that certifies another's public key revokes only its own copy, under its own ASN.
A replica that is cut off checks credentials against the TLS revocations that it has.

`key revoke` asks the replicas and the key's CA at the same time, and exits with 0 once either has made the revocation durable. It finds
the replicas in `--server`, through a listed CA, or in `replicas.txt` in the credentials' directory, which every command updates if it can.
With `unconfirmed_by_ca` in its result, the certificate may still be published, and the key's router has no replacement yet.

### Where records are kept

Each node appends to `revocations.log` in its data directory, and receives only the changes after its last read.

| Node | Keeps | If its file is lost |
|---|---|---|
| Replica | Every record, with the signed request, if any. A start drops those of expired keys that ended on schedule, which stay in the ledger for good. | The ledger and the other replicas supply it again. |
| Cache | The records of unexpired certificates, in batches that two replicas have signed. It returns those that a replica lacks, as after `repo recover` or a rollback. | A replica supplies it again. |
| Router | The same records from each of its Pathseal caches, selected or not, even from one without a view | Its caches supply it again. |

If the replicas and all caches lose a record, a router that still holds the revoked key reports it to its CA, which starts an emergency. That takes a
cycle from the revocation, and a record that two of the router's caches had supplied. Other routers return nothing.

Removing a cache from a router's configuration removes the records that only this cache has supplied. That is the remedy for a
compromised cache.

A node whose disk fails goes on passing records. A replica then acknowledges none and raises `repo_revocations_unsaved`, and a cache raises `revocations_unsaved`.

### Standard software

| Router behind | Learns of a revocation |
|---|---|
| A Pathseal cache's standard listener | At once, as a withdrawal; once the cache is stale, at its next Serial Query |
| A standard validator | When the CA has published it, or from the SLURM file. Both need a leader. |
| A standard validator and a Pathseal cache | At once, whichever of them provides the view |

Behind standard caches alone, a Pathseal router infers revocations from withdrawals.

### Protocol and limits

| Request to a replica | Caller | Body and result |
|---|---|---|
| `POST /v1/revocations/request` | CAs, operators | `content` and its `signature`. The content has `ski`, and optionally `reason`, `suspected_at`, `age_seconds` (the sender's wait, in place of `suspected_at`), and from a CA `actor` and `requested_at`. The result has `in_ledger`. Status 501 until every replica is upgraded. |
| `GET /v1/revocations?cursor=&wait=` | anyone | The unsigned records after the longest `cursor` that is of this replica's log, and the cursor `next`. It waits for one that is not scheduled. |
| `POST /v1/revocations/batch` | anyone | `keys`. The result is a batch of their records, signed by this replica and another. It omits those that no other has, so the reader asks again later. Status 503 if no other answers, which fails a cache's read. |
| `POST /v1/revocations` | caches, replicas | A batch that two current replicas have signed |
| `POST /v1/revocations/replicate`, `…/endorse` | replicas | Records, to store once verified, or to sign as far as this replica has them |

A cursor is the length and hash of a prefix of one node's log, so it reveals a rollback. Routers use two RTR extensions.
A record has 107 bytes: u32 ASN, SKI, the 65-byte public key or zeros, the two times as u64 Unix milliseconds, u8 cause in the order above, and a zero byte.

| Item | Limit |
|---|---|
| Records in a page or PDU; in a batch | 2,048; 1,024 |
| Records at a cache, and at a router per cache | 1,048,576; beyond that the earliest revocations go |
| Versions of one record that its member can request | 16 |
| Records for one role of one member, or for all clients without a certificate | 65,536 a second per replica; a request counts as at least 128. Further requests wait. |
