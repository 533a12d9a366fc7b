# The independent check

`lab audit` trusts the routers' transition logs and was written with the product. `blackbox/` is a second
check, written by a model that had written none of the product. It imports only the standard library.

    make blackbox                                             # a new seed
    go test -tags blackbox -v ./blackbox -seed N -episodes router_restart,mixed

## Method

A round builds two random labs, with push on and off: eight networks (one legacy, one mixed), 9 to 16
routers, about 1,400 prefixes and a 4 s cycle. The checker adds itself to the ordinary configuration files:

| Attached to | The checker is | It records |
|---|---|---|
| Every router | A BGPsec customer; on signing routers also a legacy customer | Every UPDATE and session end |
| Every signing router | A customer that signs with two members' real keys | Correct routes that it never re-signs, routes under revoked keys, and 11 kinds of forgery, alone and in place of a valid route |
| Every router | An operator | View, one prefix's routes and peers, every 150 ms |
| Every cache, every replica | A standard RTR client, an RRDP client | Every response; every delta and some snapshots |
| Every BGP link | A relay that adds 75 to 300 ms | Nothing |

Eleven episodes run in random order (`episodes.go`). Each has four routers in repeated scheduled rollovers,
repeated emergencies on the injected routes' key, and churn. Between them they crash (intact, wiped and
restored disks), pause and partition every role. The judge rebuilds the repository's history from the RRDP
deltas and checks everything else against it. The seed fixes topology and faults, not process timing.

## Promises and counts

Counts are from rounds 12 and 13, which had no violation.

| Promise | Source | Check | Count |
|---|---|---|---|
| P1: valid means signed by published keys | design, promises | Signed UPDATEs verify under `crypto/ecdsa` with the key of each hop's AS | 1,141,998 |
| | | So do routes shown as `valid` or `stale` | 23,819 |
| | | No hop of a usable route is revoked at its view's serial | 43,542 |
| P1: no forgery is accepted | design, promises | UPDATEs for injected prefixes | 50,198 |
| | | Shown routes to forged prefixes | 2,832 |
| P2: a scheduled rollover changes no route, also under replica, cache and CA faults, with all of them down, and across a graceful restart | design, README, promises, router, cache | Each UPDATE has the modelled path and state | 442,454 |
| | | No route is invalid | 171,015 |
| | | No session is reset | 143,708 |
| Re-signs reach no legacy peer | design, architecture | No unsigned UPDATE in those episodes | 442,454 |
| P3: acknowledged writes survive | design, promises | A publication is in every later read of every replica | 512 |
| | | So is a revocation | 513 |
| | | At each serial, each certificate is either published or on the CRL | 15,810 |
| Reads are quorum-confirmed; an old or empty replica serves nothing; restarts keep the session | design, repository | Notification files are linearizable | 20,392 |
| RRDP bytes are identical on all replicas | design, repository | Files compared | 6,191 |
| | | Snapshots equal the applied deltas | 220 |
| A publication is atomic | repository | Each serial has a matching manifest, and a correctly signed CRL and router certificates | 1,166 |
| A CA never lowers a number, drops a revocation or reuses a serial | design, ca | Manifest and CRL numbers | 1,122 |
| | | CRL entries | 1,122 |
| | | Certificate serials | 679 |
| P4: a revoked key goes within two cycles | design, promises | Advertisements that outlived a revocation end in time, or the router is stale | 57,784 |
| | | Hops shown as `valid` | 43,542 |
| | | Injected routes are present exactly while their key is, at legacy routers too | 31,754 |
| P4: cut-off routers flag their view | design, promises, cache | Views that are provably two cycles old | 3,063 |
| | | Reachable routers stay fresh | 10,703 |
| Age counts from the confirmed read | design, cache | A view holds all that was readable at its claimed age | 46,137 |
| A view never moves back | design, cache | Within one process | 46,261 |
| A cache serves one validated state, never an empty or old one | design, cache | Keys equal those of one serial, in order | 5,386 |
| | | No duplicate announcement or unknown withdrawal | 16,390 |
| | | Responses are under two cycles old | 51,281 |
| `done` means that fresh routers have dropped the key | rollover, emergency | Rollovers with every router reachable | 175 |
| An emergency revokes every earlier key, within 4.1 cycles | design, rollover | Keys seen on the wire | 269 |
| | | Durations, with a CA and a quorum | 43 |
| A rollover resumes after any crash; a partition does not block it | design, rollover, ca | Commands end, with no gate overridden | 554 |
| Lost keys are replaced and exposed ones revoked | design, ca | After each episode, two keys per signing router | 48 |
| Every failure recovers by itself | all failure tables | The lab converges | 48 |
| | | No withdrawn prefix remains | 1,491,410 |
| P5: unsigned routes are never shown as signed | design, promises | Signed paths follow signing routers back to the origin | 1,165,817 |
| P5: they stay reachable; selection and export follow the stated order | design, router | Converged routes equal an independent model | 1,484,544 |
| A router without a key or view keeps traffic flowing | design, router | Routes during a quarantine and a start without caches | 123,712 |

### Not checked this way

| Promises | Why not |
|---|---|
| Schedule (days 21 to 28), freeze, overdue alarm, certificate and manifest expiry, override after 144 cycles | They take far longer than a round. |
| P3 under power loss; full disks; clock steps and suspension | SIGKILL keeps the page cache, and the lab has one disk and one clock. |
| `repo recover`, `repo replace`, member revocation, `key revoke`, decommissioning, backup, TLS renewal, reload | No episode runs these commands. |
| Routers behind standard caches; other vendors' software; kernel routes; TCP-MD5; ROAs, filters, limits, communities; MRT; `after-path-length` | The labs use the default settings, and no injected route has an invalid origin alone. |
| Authorization, key secrecy and file modes; the threat model's compromised caches, CAs and replicas; size limits; format versions | The checker is an ordinary client, apart from its forged UPDATEs. |
| Alarms, metrics, dashboard, exit codes; speed, memory, work avoided, constant-time signing | They are not in the record. |
| P2 while a router is cut off or loses its disk, or an emergency runs on a fabric key | Those faults may change routes themselves. Only the state after them is compared. |

Manifests' CMS signatures are not verified. Deadlines on BGP messages and emergencies have an allowance of 1.5 s.

## Faults found

Each test failed before its fix.

| Fault | Found by | Fix and test |
|---|---|---|
| A restarted router sent End-of-RIB ahead of the routes that it had just learnt, so its peers dropped what they had retained. In round 1 that was everything beyond the first batch of 512; on a later commit, everything. | Round 1: 107 withdrawals in `router_restart` | The table is queued when advertising starts, not when the session opens. `TestRestartedRouterSendsWholeTableBeforeEndOfRIB` |
| Of the same kind: a restarted router's first view can lack a key that it had reported. Routes under that key were still pending at its End-of-RIB. | Reading | It also waits for pending routes. The same test; `router_restart` now forces a lagging cache. |
| One router that reported an old view as fresh, such as the compromised one, held an emergency in `purge` for 144 cycles. The manual promises 41 minutes. | Reading | The phase ends after two cycles, and the result names the holdouts. `TestHoldoutDelaysAnEmergencyPurgeByAtMostTwoCycles` |
| A BGPsec_PATH with an unsupported suite and a last hop of pCount 0 passed origin validation as that hop's AS, which was not in its AS_PATH. | Reading | The origin is the last AS of the reconstructed path. `TestHopWithZeroPCountIsNotTheOrigin` |

Left as designed: views are not persisted, so a restarted router can start from a lower position than it
had. It can then accept a key whose revocation it had applied, within P4's two cycles.

## The check can fail

Every passing round also judges nine corrupted copies of its own record, and fails unless each is caught.
These builds were broken on purpose, and each ran one or two episodes:

| Change to the product | Violations |
|---|---|
| Verify only the most recent hop | P1: 769 |
| No drain gate | P2: 22,629 |
| Replicas answer reads without confirmation | P3: 2 |
| No revalidation when a key leaves | P1: 59, P4: 78 |
| Views stay fresh for three cycles | P4: 110 |
| Unsigned iBGP routes count as valid | P1: 311, P5: 33,061 |

The checker's own mistakes:

- The build without a drain gate **passed** at first: on loopback, re-signing outran the revocation. The
  relays on the links fixed that.
- It missed the first RRDP delta, which a notification file soon stops listing, and one form of its own
  crash command. Both gave false violations.
- It counted an injected route under an emergency-revoked key as a P2 violation while a neighbour's
  withdrawal was in transit, or graceful restart retained the route. `peer list` gives only a count, so the
  check now allows as many invalid routes as there are such injections. Shown and sent routes have no allowance.
- It judged a revoked advertisement only when that was replaced. The corrupted records showed this.

## Rounds

| Round | Seed | Result |
|---|---|---|
| 1 | 115956889 | The End-of-RIB fault, and mistakes of the checker |
| 2, 3 | 3280497777, 3803653244 | Mistakes of the checker only |
| 4, 5 | 4068874271, 1346519693 | No violation, without link delay |
| 6 | 2711244383 | No violation |
| 7, repeated lossless episodes | 1476829106 | Three samples counted a retained injected route; the record passes the corrected judge |
| 8, 9, repeated episodes (8 with a 3 s cycle) | 3539940654, 3083037549 | No violation |
| 10, 11 | 359967869, 2144885163 | No violation |
| **12, 13** | 3705138193, 3688684084 | No violation at commit `bffb839`: four labs, 554 rollover commands, 800 injected routes, 1,993,839 recorded route updates |

## Model review of `countRevokedInjections`, by a non-author

The original check was wrong: P4 requires an injected route under an emergency-revoked key to become invalid.
The allowance counts only such routes, and only while the sending peer's view predates the revocation. Being an
upper bound, it could hide that many other invalid routes in one sample; a selected one would still fail the
check of every UPDATE against the model.
