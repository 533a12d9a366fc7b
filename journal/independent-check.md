# The independent check

`lab audit` trusts the routers' transition logs and was written with the product. `blackbox/` is a second
check, written by a model that had written none of the product. It imports only the standard library.

    make blackbox                                             # everything, on a new seed
    go test -tags blackbox -v ./blackbox -run Round -seed N -intervals router_restart,mixed
    go test -tags blackbox -v ./blackbox -run FaultCases/packed/recover

## Method

A round builds three random labs (packed, BGPsec and mixed; every second one with push and standby CAs): eight networks (one legacy, one mixed), 9 to 16
routers, about 1,400 prefixes and a 4 s cycle. The checker adds itself to the ordinary configuration files:

| Attached to | The checker is | It records |
|---|---|---|
| Every router | A BGPsec customer; on signing routers also a legacy and a packed one | Every UPDATE and session end |
| Every signing router | A customer that signs with two members' real keys | Correct routes that it never re-signs, routes under revoked keys, and 11 kinds of forgery (18 in the packed format), alone and in place of a valid route |
| Every router | An operator | View, one prefix's routes and peers, every 150 ms |
| Every cache, every replica | A standard RTR client, an RRDP client | Every response; every delta and some snapshots |
| Every BGP link | A relay that adds 75 to 300 ms, and can stall or reset the link | Nothing |

Twelve fault intervals run in random order (`fault_intervals.go`). Each has four routers in repeated scheduled rollovers,
repeated emergencies on the injected routes' key, and churn. Between them they crash (intact, wiped and
restored disks), pause and partition every role. The checker rebuilds the repository's history from the RRDP
deltas and checks everything else against it. The seed fixes topology and faults, not process timing.

Random faults found one product fault in 16 rounds, so the check also has 101 **fault cases**: scripts that construct
the worst ordering at a caveat of the manual, or between two recovery procedures. Each runs in both formats, under churn, on its own
lab, a tree of five networks and 700 prefixes, with the same clients and relays. It records what commands reported
(a revocation, a quarantine), and the checker checks the wire against that. Every withdrawal of a stable prefix is a
violation, unless the script has declared that router and period as one in which the manual permits a loss.

## Promises added after v0.2.0

The five promises and those in the next section are unchanged, and hold for each prefix in both formats. These are new.
Each of the 87 cases has passed in both formats, and one round in each of the three, but not all on one commit: a shared machine
allowed two to eight labs at a time, and the fixes below landed meanwhile. Each failing case passed again after its fix. The counts
sum most of the passing cases. The rounds (seeds 1673970382, 2524779901 and 2709558579) had 384 rollover commands, 968 injected
routes and 1,958,723 recorded updates.

| Promise | Source | Caveat in the manual | Check | Count |
|---|---|---|---|---|
| Revocations are final, and any replica answers with every CA down | ledger, keys | `repo recover` loses entries until a CA restores them | After every case, `key show` at each replica for each reported revocation | 1,380 |
| | | | Keys in RTR responses | 90,126 |
| `key report` is complete | keys | Activations are the member's word | Each key seen on the wire, at each replica | 5,275 |
| The federation revokes one key: in a rollover, a takeover, a replacement of the anchor's key, a restore and a recovery | emergency, cache | Its routes are briefly withdrawn; a stolen standby needs its own revocation | Its row in each replica's report | 145 |
| Standard validators get those keys as SLURM | cache | The file is unsigned | Both encodings at each replica | 1,510 |
| No restore or earlier request undoes a freeze, quarantine, decommissioning or TLS revocation | ledger, ca, rollover | | Commands with revoked credentials at a router, a CA and a cache; alarms; keys on the wire | 15; 25; 31 |
| A route under a retired key stays in use, unsigned | fallback | For 1.5 cycles; not behind a standard cache | Routes behind a stalled link | 8 |
| It goes within P4, and at once if the key is stolen | fallback, promises | | Expiry; an emergency and both kinds of `key revoke` during graceful restart | 1; 6 |
| A signer that cannot learn of its revocation is asked for unsigned routes, which readmits no revoked hop | fallback | A route that changes during a recheck waits; standard peers are asked less often | Stable prefixes across rechecks, restarts and link resets; an injected route | 12 |
| Gates wait where the fallback cannot help | rollover | For 144 cycles; an emergency and a lost key do not wait | `wait_cause` and no loss, across a new leader, a takeover, a disk loss and a recovery | 4 |
| A restart loses no route, and retention follows progress | router | Within two cycles; a dead peer is not waited for | UPDATEs of stable prefixes, in all cases | 1,879,035 |
| A revoked or expired member keeps its origins | origins | The anchor must run; the copies can follow late | Every RTR response has the covered prefix's payload; `federation origins` | 14,707; 12 |
| Ended origins stay ended, until the member returns | origins | | Covered prefixes after a restore and a recovery | 4 |
| A dry run changes nothing, names the risks, and without one no route is lost | rollover | It describes the present | Dry runs, most of them followed by the rollover | 11 |
| Deleted kernel routes return within seconds | router | Traffic is lost until then | `ip route` in a namespace, during storms and restarts | 8 |
| A change of format or sets loses and downgrades no route | packed | A transit router sends packed routes unsigned to a peer without the format | UPDATEs during drains and behind stalled links; losses during fallbacks, restarts and crashes | 74,084 |
| P1 and P5 in the packed format | packed-format | A set reveals its other members | Signed UPDATEs, under the checker's own decoder | 3,001,094 |

Forty-seven cases lost no route. The others lost routes only in declared periods:

| Cause | Cases | Router-prefix-seconds per case | Longest |
|---|---|---|---|
| A revocation without a drain, before the unsigned or re-signed routes have spread; a retired key's timeout; a key that `repo recover` lost | 35 | 22 to 1,341 | 0.92 s |
| A retired key is reported stolen while the upstream router is down | 3 | 2,104 to 2,262 | 2.3 s, until it has restarted |
| The federation ends a covered member's origins | 2 | 9,534 and 40,011 | Until the member enrols again |

## Promises and counts of v0.2.0

Counts are from that release's last run, at commit `45f4090`, after every fix below. It had no violation. The round (seed
2522411616) had 306 rollover commands, 354 injected routes and 970,628 recorded updates.

| Promise | Source | Check | Count |
|---|---|---|---|
| P1: valid means signed by published keys | design, promises | Signed UPDATEs verify under `crypto/ecdsa` with the key of each hop's AS | 566,447 |
| | | So do routes shown as `valid` or `stale` | 9,950 |
| | | No hop of a usable route is revoked at its view's serial | 17,294 |
| P1: no forgery is accepted | design, promises | UPDATEs for injected prefixes | 29,025 |
| | | Shown routes to forged prefixes | 1,374 |
| P2: a scheduled rollover changes no route, also under replica, cache and CA faults, with all of them down, and across a graceful restart | design, README, promises, router, cache | Each UPDATE has the modelled path and state | 233,664 |
| | | No route is invalid | 86,644 |
| | | No session is reset | 71,341 |
| Re-signs reach no legacy peer | design, architecture | No unsigned UPDATE in those intervals | 233,664 |
| P3: acknowledged writes survive | design, promises | A publication is in every later read of every replica | 278 |
| | | So is a revocation | 278 |
| | | At each serial, each certificate is either published or on the CRL | 10,373 |
| Reads are quorum-confirmed; an old or empty replica serves nothing; restarts keep the session | design, repository | Notification files are linearizable | 9,877 |
| RRDP bytes are identical on all replicas | design, repository | Files compared | 3,641 |
| | | Snapshots equal the applied deltas | 136 |
| A publication is atomic | repository | Each serial has a matching manifest, and a correctly signed CRL and router certificates | 687 |
| A CA never lowers a number, drops a revocation or reuses a serial | design, ca | Manifest and CRL numbers | 665 |
| | | CRL entries | 665 |
| | | Certificate serials | 379 |
| P4: a revoked key goes within two cycles | design, promises | Advertisements that outlived a revocation end in time, or the router is stale | 3,702 |
| | | Hops shown as `valid` | 17,294 |
| | | Injected routes are present exactly while their key is, at legacy routers too | 13,718 |
| P4: cut-off routers flag their view | design, promises, cache | Views that are provably two cycles old | 1,253 |
| | | Reachable routers stay fresh | 5,571 |
| Age counts from the confirmed read | design, cache | A view holds all that was readable at its claimed age | 24,041 |
| A view never moves back | design, cache | Within one process | 24,170 |
| A cache serves one validated state, never an empty or old one | design, cache | Keys equal those of one serial, in order | 2,830 |
| | | No duplicate announcement or unknown withdrawal | 9,022 |
| | | Responses are under two cycles old | 25,260 |
| `done` means that fresh routers have dropped the key | rollover, emergency | Rollovers with every router reachable | 102 |
| An emergency revokes every earlier key within 0.6 cycle, and ends within 2.6 | design, rollover | Keys seen on the wire | 157 |
| | | Durations, with a CA and a quorum | 16 |
| A rollover resumes after any crash; a partition does not block it | design, rollover, ca | Commands end, with no gate overridden | 306 |
| Lost keys are replaced and exposed ones revoked | design, ca | After each interval, two keys per signing router | 24 |
| Every failure recovers by itself | all failure tables | The lab converges | 24 |
| | | No withdrawn prefix remains | 812,552 |
| P5: unsigned routes are never shown as signed | design, promises | Signed paths follow signing routers back to the origin | 576,397 |
| P5: they stay reachable; selection and export follow the stated order | design, router | Converged routes equal an independent model | 809,328 |
| A router without a key or view keeps traffic flowing | design, router | Routes during a quarantine and a start without caches | 67,444 |

The cases of the same run:

| Promise | Source | Check | Count |
|---|---|---|---|
| P2 at and behind cut-off routers: chains, reflectors, own keys, restarts, a standard cache; and no loss in a CA, anchor or TLS root replacement, a restore or an expiry | promises, fallback, key-replacement, ca | UPDATEs of stable prefixes | 551,506 |
| | | A new prefix and its withdrawal reach every router during the fault | 63 |
| P1 and P5 with compact re-signs, reflection and the fallback | promises, policy | Signed UPDATEs verify, and cross no legacy router | 436,130 |
| The fallback admits no forgery and keeps no revoked route | fallback | UPDATEs of injected prefixes; a replay | 47; 1 |
| Routes are signed again without a command | fallback, views | Converged routes equal the model | 537,600 |
| A reported revocation stays, across takeover, disk loss, restore, `repo recover` and `federation revoke` | rollover, repository, deployment | Keys in RTR responses | 24,622 |
| | | Routes shown as `valid` | 21,463 |
| So does a quarantine, also against a superseded CA and a new enrolment | rollover, ca | Keys on the wire; status | 13; 6 |
| A request that is not durable fails, and a standby revokes the key that the router left | rollover | Commands | 2; 1 |
| Gates end without an override; an emergency revokes within 0.6 cycle | rollover | Commands | 57; 13 |
| An external router rolls without loss, across a takeover | external-routers | UPDATEs of a route that the checker signs; revoked keys | 13; 1 |
| The schedule keeps the lifetime across takeovers, and a freeze stops it | rollover | Keys on the wire; `key list` | 8; 1 |
| `key report` understates nothing | keys | Keys against the wire; emergencies; verdicts | 16; 13; 2 |
| Documented alarms are raised | ca, router, repository | `health` | 7 |

### Routes lost

Thirty cases lost no route. The other twelve lost routes only in declared periods. Links delay by up to 0.3 s.

| Cause | Cases | Router-prefix-seconds per case | Longest |
|---|---|---|---|
| A quarantine or member revocation, which revokes before the unsigned routes have spread | 10 | 232 to 1,097 | 0.77 s |
| `repo recover` loses a key while its CA is down and a cache restarts | 1 | 412 | 0.62 s |
| A member is revoked while its router reaches no cache | 1 | 20,766 | Until the router restarted, 9 s |

The last was a limit of v0.2.0: the router cannot learn of the revocation and keeps signing. Its peers now ask it for unsigned routes.

### Not checked this way

| Promises | Why not |
|---|---|
| Certificate expiry, the override after 144 cycles, real 30-day lifetimes | They take too long. Key and manifest lifetimes are compressed to 60 and 28 s. |
| P3 under power loss; full disks; clock steps and suspension | SIGKILL keeps the page cache, and the lab has one disk and one clock. |
| `repo replace`, `replace-tls-root --finish`, encrypted backups, a standby trust anchor, several ASNs, quotas, lost-key back-off | No case runs these. |
| The fallback by session restart; external routers' commands and emergencies; other vendors' software | The checker's speaker never sends its routes again unsigned. |
| Nexthop groups, TCP-MD5, BFD, policy, ROA sources, MRT, `after-path-length` | The labs use the default settings. |
| Retention beyond `restart_time`; the ledger's quota, import and clock rules; SLURM in a real validator | They need a full table, an older release, a second clock or other software. |
| The bytes of the compact re-sign and fallback messages | Only the standard UPDATEs that result are decoded. |
| Authorization, key secrecy and file modes; compromised caches, CAs and replicas; size limits; format versions | The checker is an ordinary client, apart from its forged UPDATEs. |
| Most alarms, metrics, dashboard; speed, memory; races that need a full table | They are not in the record, and a lab has at most 1,600 prefixes. |

Manifests' CMS signatures are not verified. Deadlines on BGP messages and emergencies have an allowance of 1.5 s.

## Faults found

### After v0.2.0

A fault case or a round showed each of these, except those marked as read. Each has a unit test.

| Fault | Case | Fix and unit test |
|---|---|---|
| A restarted router found a revoked signer's routes invalid, asked for them unsigned, and sent End-of-RIB before they came. Its customer lost 620 routes for 0.35 s. | `revoked_signer_relays_revoked_route` | Such routes hold End-of-RIB, and their replacement is progress. `TestRestartedRouterHoldsEndOfRIBUntilARevokedSignerHasSentItsRoutesUnsigned` |
| A restarted router took a peer for dead after 2 × `connect_retry`, in the middle of their handshake. Two peers lost 60 routes each for 0.6 s. | `routers_crash_at_the_peak_of_a_storm` | An opening session holds End-of-RIB. `TestRestartedRouterHoldsEndOfRIBWhileADialledPeerOpensItsSession` |
| Of the same kind: it also began to advertise, and so sent a worse path for 0.6 s. | Round, seed 2709558579 | An opening session delays that for another 2 × `connect_retry`. `TestRestartDeferralFollowsProgress` |
| A restarted router that asked a revoked signer for unsigned routes readmitted one under a revoked earlier hop for 30 ms. The peer's repeated route was pending, which lifted the restriction on its key. | `revoked_signer_relays_revoked_route`, in one run of three | The restriction stays until the refresh has failed. `TestDisprovedKeyStaysSignedWhileItsRepeatedRouteIsPending` |
| Of the same kind: the first request could precede the part of the table that shows such a key. | Read | It waits for End-of-RIB and the refresh. `TestFirstRequestWaitsUntilEveryEarlierHopIsKnown` |
| Ended origins returned after `repo recover`. The end named the member's last publication, which the recovery had lost. | `recover_loses_end_of_origins` | An end after a revocation covers the enrolment. `TestEndOfARevokedMembersOriginsOutlivesARecoveryThatChangesItsPublication` |
| Of the same kind: a lost second end of one enrolment was not restored. | Read | `TestLostEndOfOriginsIsRestoredAfterAnEarlierOne` |
| After `repo recover` the anchor repeats a lost member revocation while RRDP is withheld, so a restarted anchor could not copy that member's ROAs. | Read; `recover_loses_member_revocation_and_anchor_restarts` was added with the fix | The anchor may read at once. `TestTrustAnchorReadsARecoveredRepositoryBeforeValidatorsDo` |
| A member's CA sent a lost TLS revocation again only at its next check, up to a minute later. A cache with a new disk accepted the credentials meanwhile. | `recover_loses_freeze_and_tls_revocation` | A new epoch causes the check, and a failed read is repeated. `TestRevocationsAreSentAgainInEachNewEpoch` |
| A dry run listed no risk, and the emergency then lost 1,200 routes behind a stalled session. | `dry_run_precedes_emergency_behind_stalled_link` | Routers check their output before they answer; risk `stalled_session`. `TestCountProbeShowsAStalledPeerThatWasSentTheKey` |

Found and not fixed. The check was first stricter than the manual in the first three, and now permits exactly these:

- If `repo recover` loses a member's last keys and its revocation, nobody restores the entries about those keys: the member's CA is
  locked out, and rightly so. `key report` lacks them and does not say so.
- If it loses a revocation by the federation and the anchor has lost its disk too, the member's CA restores the revocation as its own.
  The key stays revoked, but leaves the SLURM files, which a CRL makes unnecessary.
- A key that the federation revoked before its activation was recorded had an `emergency` row and no `key` row, until 0c38544.
- A restarted router still sends End-of-RIB without a dialled peer that refuses connections for 2 × `connect_retry`.
- A router knows only the revocations that it saw and the keys on its peer's signed routes. A route that a revoked signer first sends during a
  request, under a key that was revoked before the router's start, is used unsigned until a recheck shows it. Since 278ae15 that holds
  only for a standard or v0.2.0 peer, and for a view that is stale, degraded or above 65,535 keys.
- A route that is already in transit unsigned when its earlier hop is revoked is used for one round trip, well within P4.
- A dry run cannot see a stalled session on which the router has sent nothing since the stall.

Wrong guesses: a running cache was expected to forget a federation's revocation after a recovery, a restarted one to reject its
signature after two replacements of the anchor's key, and a member's `key revoke` to leave a retired key retired. All three passed.

The checker's own mistakes, whose last three corrections have a [model review by a non-author](replaced-tests-review.md#a-third-review):

- Its relay delivered a crashed router's held-back data, so no route was left to retain.
- It expected a signed route behind a router that the case had left without a key.
- It took the documented fallback by session restart for a violation of P2. It now permits that only for its sender's session, while the
  router shows a stale view and that fallback.
- It measured a key's use at one observer, and compared `key report` with `key_lifetime`. It now expects the federation's limit, and
  gets the verdict `exceeded` from `--suspected-at`.

A model review of the check's one relaxation, by a non-author. That an unchanged CRL is no change of a publication point is sound.
Any object that differs or is withdrawn still marks its point, and the delta's hashes are still checked.

### In v0.2.0

Each case failed before its fix. The unit tests were added with the fixes.

| Fault | Case | Fix and unit test |
|---|---|---|
| Two neighbours that had both lacked a view never upgraded their session: neither offered BGPsec, so each took the other for a legacy router. No alarm remained. | `neighbours_restart_without_a_view`, `repository_outage_outlasts_every_manifest` | A feature bit says that BGPsec is configured. `TestSessionThatBothSidesOpenedWithoutAViewIsUpgraded` |
| After `repo recover`, a standby got the lease while the holder was down. The holder returned as a standby, so its acknowledged quarantine stayed undone and the revoked key valid. | `recover_loses_quarantine_and_standby_is_first` | The last holder of the lost epoch takes the lease once and repeats the quarantine. `TestLastHolderOfTheLostEpochTakesTheLeaseOnce`, `TestReturningHolderRepeatsAQuarantineThatARecoveryLost` |
| A restarted cache read a recovered repository before a running CA had published again: 4,378 router-prefix-seconds. | `recover_loses_rollovers_and_ca_is_late` | RRDP resumes 30 s after writes. `TestRecoveredRepositoryAcceptsWritesBeforeItServesRRDP` |
| With that CA down, the loss had no end: the signer's own cache retained the lost key, so it kept signing. | `recover_loses_rollovers_and_ca_is_down` | A router whose network is degraded in a new epoch sends unsigned. `TestKeyThatOnlyARunningCacheRetainsAfterARecoveryDoesNotSign` |

A wrong guess: the last two were expected with running caches too, and their first cases passed on the unfixed
build. A running cache refuses a lower manifest number, so the ordering also needs a cache restart.

Found and not fixed:

- By reading, not reproduced: when a missing key arrives, a changed route's predecessor can reach its timeout
  while the successor still waits for revalidation. The route is then absent until the sweep reaches it.
- `lab init` does not record members' TLS keys, so `federation renew` is refused in a lab.
- `health` cannot show a revoked member's `ca_not_certified`, because it refuses that CA's TLS certificate.

### In v0.1.0

Each test failed before its fix.

| Fault | Found by | Fix and test |
|---|---|---|
| A restarted router sent End-of-RIB ahead of the routes that it had just learnt, so its peers dropped what they had retained. In round 1 that was everything beyond the first batch of 512; on a later commit, everything. | Round 1: 107 withdrawals in `router_restart` | The table is queued when advertising starts, not when the session opens. `TestRestartedRouterSendsWholeTableBeforeEndOfRIB` |
| Of the same kind: a restarted router's first view can lack a key that it had reported. Routes under that key were still pending at its End-of-RIB. | Reading | It also waits for pending routes. The same test; `router_restart` now forces a lagging cache. |
| One router that reported an old view as fresh, such as the compromised one, held an emergency in `purge` for 144 cycles. The manual promises 41 minutes. | Reading | The phase ends after two cycles, and the result names the holdouts. `TestHoldoutDelaysAnEmergencyPurgeByAtMostTwoCycles` |
| A BGPsec_PATH with an unsupported suite and a last hop of pCount 0 passed origin validation as that hop's AS, which was not in its AS_PATH. | Reading | The origin is the last AS of the reconstructed path. `TestHopWithZeroPCountIsNotTheOrigin` |

## Model review of the derived CA key

A replacement CA key is derived from the TLS authority's key and a public label. Verdict: acceptable, as a
trade of secrecy for availability.

- HKDF with separate labels keeps a leaked CA key from revealing the secret or another key.
- Whoever has the secret can already issue CA and operator credentials, so the member must be revoked anyway.
- The gain is real: a backup from before two replacements, and a standby that was down throughout, both revoked
  keys afterwards.
- The cost: the secret is never rotated at a member, and lies beside the CA key and in every backup. A rollover
  therefore helps only if that one file leaked, and does not devalue an old backup. Replaced derived keys can be
  computed again. The manual now says both.

## The check can fail

Every passing round also checks nine corrupted copies of its own record, and one case four. The check fails unless each is caught.
These builds were broken on purpose, and each ran one or two intervals:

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
- It checked a revoked advertisement only when that was replaced. The corrupted records showed this.

## Rounds

| Round | Seed | Result |
|---|---|---|
| 1 | 115956889 | The End-of-RIB fault, and mistakes of the checker |
| 2, 3 | 3280497777, 3803653244 | Mistakes of the checker only |
| 4, 5 | 4068874271, 1346519693 | No violation, without link delay |
| 6 | 2711244383 | No violation |
| 7, repeated lossless intervals | 1476829106 | Three samples counted a retained injected route; the record passes the corrected checker |
| 8, 9, repeated intervals (8 with a 3 s cycle) | 3539940654, 3083037549 | No violation |
| 10, 11 | 359967869, 2144885163 | No violation |
| 12, 13 | 3705138193, 3688684084 | No violation at commit `bffb839`: four labs, 554 rollover commands, 800 injected routes, 1,993,839 recorded route updates |
| 14, v0.2.0 before the cases | not kept | No violation |
| 15, with standby CAs | 3142494642 | Two emergencies took 4.4 and 4.5 s against 3.9. In the one traced, the CA asked on time and the replicas stalled for 3 s on a shared, overloaded machine. No limit was changed. |
| **16** | 2522411616 | No violation |

Three whole runs of the rounds and all cases, in both formats, followed at commits 3c0f5ef, 306c91e and ed7694b. None passed whole.
The first two had [four failures](replaced-tests-review.md#the-first-whole-runs-of-the-black-box-check), of which one was the product's.
The third had no violation, but `ip route flush` ended one case: a route that it had listed was gone, most likely withdrawn by the churn.
The case now repeats such a flush. A non-author has [checked that change](replaced-tests-review.md#a-fourth-review).

A fourth run, at 501bae7 on several machines, did not pass whole either. As reported by the model that ran it, no promise was violated, but 12 of the 174 cases
could not start, because their RTR ports were in those machines' ephemeral range. `backup_predates_decommission` found a fault of the product in BGPsec:
a rollover was refused when it reached the CA's event loop together with the entry that recommissions its router. Both are fixed.

Six more whole runs followed on one machine:

| Commit | Result |
|---|---|
| ddb2da2 | `config reload` met a CA's change of role; it is now repeated. Three cases recorded routes after their first checkpoint, while another lab overloaded the machine; see the [review](replaced-tests-review.md#a-fifth-review). The check is unchanged, so that can recur. |
| b5d85d5 | An emergency revoked after 4.0 s: [its deadline omitted a publication](fault-scenarios.md#late-emergencies-on-an-overloaded-machine). |
| f1a33c1 | Passed |
| 6d9d483 | `anchor_backup_predates_new_keys_and_revocation`: `key report` lacked a key that had signed. See below. |
| **0c38544** | **Passed**: 174 cases, of which 94 lost no route, and three rounds (seeds 1277190887 and 1712613370) with 432 rollover commands, 750 injected routes and 1,851,069 recorded updates. |
| 925953c | Passed |

| Checks at 0c38544 | P1 | P2 | P3 | P4 | P5 | Other promises |
|---|---|---|---|---|---|---|
| Count | 4,476,832 | 3,576,165 | 152,449 | 265,500 | 9,561,564 | 5,148,915 |

The missing key was published between the ledger's `member_revoked` and the trust anchor's next publication: the member's CA saw its keys revoked and replaced
them. The ledger never revoked that key, and refused its activation. The repository now refuses such a publication. Of the same kind, a revocation by the
federation can overtake any activation, so the report now lists such keys from their publication, and the check lost its allowance for them.

While the cases were written, one lost a session to its hold timer with 16 labs on 8 cores. Run one lab per core.

## After the relay, island gates and revocation records

The fault cases ran in both formats on an overloaded machine. Five had an outdated set-up, and four were added. Every BGPsec observer is a foreign peer,
so all gates had waited two cycles; `cases_island_test.go` now runs them without that wait.

The three rounds (seed 1607349058) failed "RTR keys are those of one serial", "RTR data is under two cycles old" and "no route is marked invalid".
The checker dated a revocation by its serial, but a [revocation record](../docs/concepts.md#revocation) removes the key earlier. In two records, 28 keys left a cache ahead of its serial:
24 after the request of an emergency for their router, and 4 after the commit of their CRL, which that cache had not fetched yet.

`check_transfers.go` now lets a response lack a key of its serial in those two cases only, and never announce a withdrawn key again. `countRevokedInjections`
dates a revocation in the same way, and still counts only injected routes. Certificates name no router, so a key that never signed counts for any emergency in its network.

On the overloaded machine, six emergencies also exceeded 0.6 cycle, and one lab's views were stale for 5 s with two replicas down. Neither recurred with one round at a time on 8 cores.

A model review of the five changed cases by a non-author found one gap: `kernel_routes_are_deleted_during_storms` no longer had a lossless restart of d during a rollover. It has one again.

## Model review of `countRevokedInjections`, by a non-author

The original check was wrong: P4 requires an injected route under an emergency-revoked key to become invalid.
The allowance counts only such routes, and only while the sending peer's view predates the revocation. Being an
upper bound, it could hide that many other invalid routes in one sample; a selected one would still fail the
check of every UPDATE against the model.
