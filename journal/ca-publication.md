# Cost of publications and reports

Figures are single runs on a shared 32-core machine at a load average of 200-480, so they are upper bounds.

## The end-entity key of manifests and ROAs

RFC 9286 asks for a new RSA key per manifest, and a rollover publishes twice.

| `go test -bench . ./internal/ca/publisher` | Time | Published bytes |
|---|---|---|
| Generate an RSA-2048 key | 87 ms | |
| Sign CRL and manifest, empty CRL | 4.9 ms | 2.2 kB |
| The same with 3,000 CRL entries (1,000 rollovers) | 22 ms | 95 kB |
| ROAs for 950,000 prefixes in one CA | 2.0 s | 13.7 MB |

A key per object would multiply a publication's CPU time by 18 and put it in front of an emergency's
revocation. A pool hides the latency only until a burst empties it, and saves no CPU. So, departing from the
RFC, one key signs for an hour and its successor is generated in the background. The key exists only in the
memory that also holds the CA's key, so its reuse exposes nothing more. Each object still has its own
certificate, which is revoked when the object is replaced.

ROAs are split where a payload's hash says so and named by their content. One changed prefix then reissues one
or two objects, and a wiped CA reuses the published ones without any state.

## Reports

With every key rolling, each of 595 routers answers 595 probes in every report.

| `go test -bench . ./internal/report` | Plain JSON, bytes/report | Packed, bytes/report | Leader's time for 595 packed reports |
|---|---|---|---|
| No probe | 107 | 155 (with the request's envelope) | 18 ms |
| 50 probes | 5,019 | 1,243 | 29 ms |
| 595 probes | 58,429 | 12,871 | 117 ms |

A cache's minimum interval between exchanges grows by 4 ms per active probe, up to 0.1 cycle or 1 s. A waiting
gate remembers its last holdout, so a report costs one comparison per gate and wakes no goroutine unless a gate
opens. Admitting only a few dozen probes at a time was rejected without building it: that many held gates
would stall the federation's other rollovers for up to a day.

## Live results

| Lab | Result |
|---|---|
| `small`, 10-minute cycle, push | Scheduled 0.6 and 1.2 s; emergency 0.9 s; with `--all-keys` 1.9 s |
| 7 signing routers, 3 s cycle, 563 rollovers | Median 0.39 s scheduled and 0.49 s emergency, longest 1.1 s; 60 ms of CA CPU each |
| The same, idle | 0.2% of a core per CA |
| 150 signing routers in 50 CAs, 200 prefixes, 10-minute cycle, all rolling at once | Median 11.6 s, longest 13.6 s; 6 CPU-seconds in all CAs; clean audit |
| An emergency among those, on a router that had just switched | 12.4 s, of which 5.6 s publishing and staging its new standby |

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Failures

Routers keep routing and signing while their CA is down. The limit is the manifest, which has six to seven
days left; at its expiry the network's keys leave every view. Its routes then continue unsigned, and the trust anchor
retains its origins. The replicas raise `member_manifest_expiring` four days before.

At every start a CA reads its publication point back and asks its routers which keys they have held. A key
whose history it cannot confirm is **exposed**: never delivered, drained and then revoked, and revoked by any
emergency. That includes the standby of a router that restarted while its CA was down, if the CA's data directory is a copy: both may
have been restored from before a delivery. The CA cannot recognize a snapshot of the whole disk, so delete `undelivered.stamp` after restoring one.
Manifest and CRL numbers never fall, and no revocation is dropped. A manifest's thisUpdate always
increases, so after a burst of about 2,700 publications a CA publishes at most once per second until the burst ends.

A CRL lists replaced manifests and ROAs only while it has fewer than 20,000 entries; the rest is reserved for
certificates. At 50,000 entries it drops those of manifests and ROAs, and then the oldest. Validators accept
none of these objects either way, because no manifest lists them.

| Failure | What happens | What to do |
|---|---|---|
| Crash or pause | Rollovers resume in their phase. | Start it. |
| Data directory lost or restored from an old copy | The key that each router holds stays active. Other keys are exposed and the standby is replaced. Routers, ROAs, rollovers, quarantines and activation times are read from the repository. | Repeat any command that had not reported success. |
| State file corrupt | The CA refuses to start and names the file. | Remove the file; then as above. |
| Disk full, or a write takes over 5 s | Rollovers and revocations continue. A request is carried out but fails with status 507, because a restart may lose it. A reload that changes the state is refused. | Free space before restarting, or run `ca takeover`. |
| Clock more than 45 minutes ahead of the repository's | The CA publishes nothing, holds its schedule and raises `ca_clock_ahead`. A request is recorded, but fails with an error that names both clocks. A quarantined router is still told to stop signing. | Correct the clock. The CA then carries out the requests and replaces whatever the wrong clock issued. |
| Host lost | A standby takes over. | Without one, restore a backup within six days. |
| CA key lost or leaked | | If only `rpki-key.pem` has leaked, run `ca rollover`. Otherwise have the member revoked and enrol with a new key. Its routers send routes unsigned until their new keys are staged. |
| Repository unreachable or without a quorum | Rollovers wait. An emergency switches to a staged standby, unless the CA has restarted since, and revokes once it reaches any replica. | See Repository. |
| Repository starts a new epoch | Each CA returns the commits that were lost, publishes its certificates, revocations, ROAs and routers again within 30 s, and stages its standbys again. | Make sure that every CA is running. |
| Router unreachable | A scheduled rollover waits; an emergency revokes. | Repair it. |
| Router loses its key or returns with an old one | The CA notices within 10 s and delivers the standby. | Nothing. |

### What a publication must satisfy

The caller's TLS identity selects its publication point: `rsync://HOST/repo/asNUMBER/`, or
`rsync://HOST/repo/ta/` for the trust anchor. A query is applied as one RRDP delta or not at all.
A query that is already in effect succeeds and leaves the serial unchanged.

| Error code | Cause |
|---|---|
| `permission_failure` | A URI is outside the caller's point, or the trust anchor publishes no unrevoked certificate for the caller, or a new certificate is for a key or enrolment that the ledger has revoked. |
| `bad_cms_signature` | The query is not signed with the connection's TLS certificate. |
| `object_already_present`, `no_object_present`, `no_object_matching_hash` | A stated hash does not match. |
| `consistency_problem` | The result is not one manifest (two during a key replacement) with exactly its files; the manifest or CRL is not signed by the certified key; the number of a changed manifest or CRL does not rise; a revocation younger than 90 days is dropped from a CRL with fewer than 50,000 entries; an object is too large. |
| `other_error` | A quota is exceeded. |

A manifest, a CRL, or a new certificate or ROA that is premature or expired by the repository's time gets HTTP status 422,
with both times. That time is the median of the replicas' clocks, so one wrong clock blocks nothing.

A member that the trust anchor has revoked also leaves the list of signing routers, and its caches cannot report.
Publishers need a Pathseal TLS identity: there is no RFC 8183 exchange, and no rsync service.
