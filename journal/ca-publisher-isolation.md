# Keeping ROAs out of a revocation's way

## Problem

One goroutine signed ROAs, wrote the roster and published certificates, and all failed together. These are the
results of the tests in `scenarios/` on the v0.1.0 binary:

| Case | v0.1.0 |
|---|---|
| Certificate and ROA for one more prefix, then an emergency | No revocation within a minute |
| 9,900 new ROAs, then a quarantine | Revoked only after the ROAs, in a test run of 50 s (3 s now) |
| 34,000 origins | Accepted by `config check` |
| `asn = 0` | Published for the CA's own AS |
| One of seven prefixes leaves the certificate | All seven ROAs invalid, and not reissued |
| A stopped CA's manifest expires | No alarm at the replicas |
| 24 anonymous snapshot downloads that are never read | All accepted |
| A command sent to another member's server | It received the requests |
| A corrupt page in `replica.db` | A stack trace |

## Publishing a large set

A manifest lists ROAs and router certificates together, so some step is shared. The options:

| Option | Verdict |
|---|---|
| Sign in the background, publish in one query | A query of 20 MB or more is ahead of the member's own revocation, and one log entry of that size is ahead of everyone's. |
| Publish in small deltas | A partial set makes routes invalid: a covering ROA can precede a more specific one, and two origins of one prefix have no safe order. |
| Upload batches that stay invisible, then publish them by reference | Chosen. The shared step carries only a manifest and a CRL. |

The first two were rejected by reasoning, not built. The replica splits a standard client's large query in the same way.
After a failed publication the read-back omits the ROAs if their hash is unchanged, so a refused set does not
cost the next revocation a full download.

`BenchmarkRevocationUnderPublicationLoad` runs the whole lab on 8 cores of a 32-core machine that other work kept
at a load average of 40 to 210. Every run, from the quarantine to its acknowledged revocation:

| Build | Revocations per run | Median, ms | Longest, ms |
|---|---|---|---|
| Uploads | 150 | 111 | 890 |
| Snapshot hashed once, outside the Raft loop | 150, 80 | 162, 129 | 2,632, 729 |
| Other members' payload counts cached | 100, 100, 100, 200 | 121, 130, 132, 151 | 727, 748, 1,888, 1,022 |
| The same, with caches and routers at nice 19 | 100 each | 81, 81, 86 | 400, 312, 423 |

Neither code change shows a gain above the noise. The guess behind the first, that compaction stalls the Raft loop,
was wrong: in two traced runs the loop never stopped for more than 436 ms. But validating a point of a few megabytes took
465 ms, while eight caches and the routers processed a million changed payloads on the same cores. They have their own
hosts in production, so the last row lowered their priority. That changed the workload after a miss, and was undone.
The 1.9 and 2.6 s outliers were not traced.
What remains in a revocation's way is one ROA commit of its own CA, and applying another member's (about 200 ms).

Every later run has equal priorities and 100 revocations. "After" has [fewer sequential flushes](slow-disks.md).

| Machine | Build | Median, ms | Longest, ms |
|---|---|---|---|
| 32 idle cores, in turn | Before | 57, 55, 56 | 421, 273, 486 |
| | After | 54, 50, 55 | 413, 354, 481 |
| 8 shared cores, load average about 30 | Before | 117 | 681 |
| 8 shared cores, load average above 200; stopped by a timeout after 32 revocations | After, with tracing | | 1,253 |

That outlier spent 17 ms signing, none on the CA's disk, and 1,223 ms in the repository. It arrived during another member's
ROA commit, which took 1,072 ms. Applying such a commit encodes and hashes its whole RRDP delta, and the history hash of the next
entry depends on the result. That dependency remains.

## One prefix per ROA

RFC 9455 recommends it. For 950,000 prefixes it would mean about 1.7 GB in every cache (1.8 KB each), and
manifests above the 4 MB that validators accept. So only sets of up to 256 payloads are split completely; larger ones
keep about 256 objects, and the trust anchor [announces a removal](prefix-removal.md) first.

## Quotas

A quota per member cannot protect the caches' limit of 4,194,304 payloads, because one member must be able to hold
950,000. A single shared pool lets three members lock out the rest, hence the part reserved for small members.
Two concurrent publications can each pass the check, and v0.1.0 accepted anything, so the cache also drops the
largest members' ROAs, where it used to drop everyone's.

Exempting every publication that revokes something from the rate limit was the first idea. A member could then swap one
certificate for another without end. Only a net reduction is exempt; swaps have a limit of their own.

The CRL filled up with the certificates of replaced ROAs, which last a year. They now get entries only below
20,000, since a validator never reads an object that the manifest omits.

## What failed

Once the validator refused a falling thisUpdate, a test of a new epoch failed in at least 3 of 42 runs. A burst of publications
had moved thisUpdate a second ahead, and the empty repository held no manifest to continue from. The value is now part of
the publisher's state.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Quotas

| Quota | Each member | All members together |
|---|---|---|
| ROA payloads | 1,000,000 | 3,000,000, and 1,000,000 more for members with at most 50,000 |
| Bytes of ROAs | 48 MiB | 192 MiB, and 128 MiB more for members with at most 4 MiB |
| ROA objects (at least one per origin AS) | 10,000 | |
| Certificates and other files | 8,192 and 12 MiB | |
| Record | 2 MiB | |
| Retained commits | 128 MiB | 512 MiB for those above 4 MiB |
| Ledger entries | 100,000, and 1,000 more each day | |
| Write rate, per kind | 1 MiB or 32 writes a second, after a burst of 64 seconds' worth; then status 429 | |

Only a query that publishes a ROA is checked against the ROA quotas, and manifests and CRLs count towards none.
The trust anchor's retained origins count beside the originals, but only towards the totals of 4,000,000 payloads and 320 MiB.
ROAs, other publications, leases, ledger entries, router lists and records, and publications that revoke some certificates while
adding at least as many each have a rate of their own. A publication that revokes more certificates than it adds is never limited.

ROAs above 512 KiB pass through the log in batches before the query that publishes them, so that no
member's revocation waits behind one large entry. The same byte quotas apply to these uploads.

With 950,000 payloads published, a second member replacing its whole quota as fast as it may, and the revoking
CA replacing 200,000 of its own, a quarantine's revocation is acknowledged in a median of 50 to 55 ms, and in at most
481 ms. That is three runs of this command with v0.2.0, on an otherwise idle 32-core AMD EPYC machine, of which the lab keeps about 13
cores busy. A replica used 730 to 910 MiB at the end. A revocation waits while another member's ROAs are committed, which
can take more than a second if the replicas are short of CPU.

    go test ./scenarios -run '^$' -bench RevocationUnderPublicationLoad -benchtime 100x
