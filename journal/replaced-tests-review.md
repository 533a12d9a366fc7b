# Review of the tests that changed after v0.2.0

A model review, by a reviewer that wrote none of the changes. It read every modified or removed test since 837ecc6 (about 130 files, most
only reformatted), and the audit's new allowances. The question for each: is it as strict as before, or does the revised design force it?

## Limits and exemptions

| Change | Verdict | Action |
|---|---|---|
| `TestRouterOfAnotherMemberDoesNotDelayAnEmergency/stopped`: 6 s to 10 s | Forced: a stall lasts the hold time, and the slack is the same. But 10 s is also the drain's deadline, so the limit hardly told the two apart. | It now requires `stalled`, and at least the hold time. |
| P3: a stale view may lack a key after 6/7 of a manifest's lifetime | Forced: a cut-off cache keeps its view, so the router expires keys itself, and 6/7 is the least that a running CA leaves. It exempts no loss. It had no test. | Cases on both sides of the bound |
| Routes under a retired key | P1 and P4 are as before: `valid` needs every key in the view, and these routes count as use of the key. Neither had a case. | Cases for `valid` after the revocation and for use beyond two cycles |
| An invalid route under a missing key with a usable predecessor | Weaker: it also excused a `valid` predecessor, and then the downgrade that followed. | Excused only if the previous route was not `valid` |
| Unsigned routes from a signer whose key is revoked | Forced. A route that is missing in the final tables is still a violation. | |
| `gate_overridden` and `router_fault` | Stricter: a loss within a cycle of a scheduled revocation is now a violation. | |
| The black-box sender offers graceful restart | Forced: otherwise gates wait for cut-off routers. But nothing was left that had a peer which cannot be asked. | `TestRolloverWaitsForACutOffRouterWhosePeerCannotBeAsked` |
| The upgrade test waits for a standby key | A race in the test: the next step compared a status from before that publication. No assertion changed. | |
| At least one lab at a time instead of two; longer `go test` timeouts | No test's own limit or workload changes. | |

The audit still exempts a loss one cycle or more after a scheduled revocation that overrode its gate or skipped an isolated router. The router
keeps such routes for 1.5 cycles, and the audit does not check that the peer was asked; only the scenario tests do. It also excuses any
outage during an emergency that has ended before the final tables.

## Replaced tests

| Test | Verdict |
|---|---|
| The standard peer's session restart | Stricter in its peer, but it had lost the change of a route during the fallback; restored as a new prefix. It no longer runs the audit. |
| `TestUnpublishedRevocationIsNotReportedAsDone` | It would have passed on an empty list, and no longer ran `key list`. Both restored. |
| The key report's two tests | Forced by the ledger. Missing data still fails the report. |
| `thisUpdate` in a burst, the format gate, both releases' data, the repeated request, rejected keys, prefix files | Stricter |
| A replica that misses a format change exits | That state cannot arise any more; the refusal of a newer record keeps its test. |
| The rollover harness reports all routers as protected | Forced; the simulation draws unprotected ones. |
| `FuzzParseEnrolmentFiles`, split | It lost "no input is both a request and a backup". Left. |
| The dashboard's three tests, as their author describes them | They follow the alarms and the ledger. |
| Scenarios default to packed signatures; the interoperability fabric is pinned to BGPsec | The pin is forced. But most scenario files now run standard BGPsec in at most one variant, and most other scenario tests not at all. Left, for the time that it would take. |

## What stricter tests found

- **An emergency that moved to the standby.** Its test passed although the successor had revoked the leaked key in a recovered, scheduled rollover,
  and the report started the hour at the repeated request. Requests now carry their age. If the first CA had already switched the router, the report still
  names the next key, and the leaked one counts as retired until the request has moved (10 s).
- **`key revoke` during a takeover** said that no CA has the key: the new CA answered before its read-back.
- **New epochs in the trust anchor's simulation.** A restored repeated revocation was dropped as a duplicate, so an older enrolment from a standby's
  directory could undo it (seed 406). A member lost its certificate when only the lost epoch had that of its next key (seed 699). Both are fixed, and
  10,000 schedules pass. The member CA's simulation has no epochs, and neither models entries that no running CA has cached.
- The member CA's simulations passed 40,000 and 20,000 new seeds. The TLS simulation fails on each of three planted bugs.
- All 38 reproduction scripts pass.

## Two decisions

| Problem | Chosen | Rejected |
|---|---|---|
| The repository refused a member's 401st TLS revocation in a year | The quota applies at `tls issue`, the repository holds twice that, and small CRLs have a reserve. Twelve members at their limit can still confine the others to 4 KiB. | Folding old entries into one cutoff for the member never refuses, but revokes its running nodes. |
| A member's revocation waited 10 to 20 s for the copies of its ROAs | One attempt of at most 2 s, from the last mirror if a read takes over 0.75 s. A new request cancels an attempt in progress. | No attempt: every revocation would drop the covered prefixes until the copies follow. |

## A second review, and three fixes

A model review, by a reviewer that wrote none of these six changes.

| Change | Verdict |
|---|---|
| The router's test cache reads again until the router has its first view | Sound. A router refuses a first view that may precede its start, and a real cache then reads again. Later views get no second read, so the tests of ordering keep their inputs. `TestSecondRestartDropsRoutesRetainedSinceFirst` passed 40 runs. |
| `TestFederationRevokesOneKeyWhileItsMembersCAIsDown` waits for another cache | Sound. Nothing orders two caches, the count is still exact, and one cycle is within P4's two. |
| `TestRevocationHalfwayThroughPackedRolloverIsExact` waits for empty queues | Sound. The count of 100 routes is reached by the withdrawals alone, and no assertion changed. The wait ends at the router, so unread data could still fail the test, but not pass it. It passed 340 runs. |
| The mock router that loses its keys serves the stop path | Forced: a CA now refuses a router without it. The mock still reports no key, and the limit on deliveries is unchanged. |
| The black-box check accepts an object that is published again with the same bytes | Forced by the ledger. The delta's hash is still checked, and any changed byte still needs higher manifest and CRL numbers. |
| The BGPsec-only observer gets a packed transit route unsigned | Forced, and exact outside a change of format: the route must be unsigned if it is packed, and signed if not. A change allows one unsigned UPDATE for a route that was signed. The packed observer has the strict checks throughout. |

The fixes replace what the sections above say about the audit's exemption, the moved emergency and the 4 KiB. Their author changed the tests
named here; the third review checks that.

| Problem | Fix | Rejected |
|---|---|---|
| After a switch by a cut-off CA, the report named the next key, and the leaked one was `scheduled` | A key that was replaced without a record has no known cause, so it is never retired, even if the request is lost. An emergency records its cause for every key that was valid at its first request, and names the key that was active at that request's ledger position. A recorded scheduled rollover that the lost emergency pre-empted still retires the key until the request moves. | Naming the key by time: the switch follows the request by less than the error of the request's age. |
| The audit excused any loss a cycle after an overridden gate or a skipped router | It requires that the route stayed unsigned for 1.5 cycles, and a logged request to that peer for that key, unless the session was down, the router stopped or the revocation late. An emergency counts from its request. Two cases that excused a loss without a request now expect a violation. The rejection of a new route under the key stays exempt. | |
| Twelve members could confine the others' TLS revocations to 4 KiB | The trust update has room for 512 whole shares of 256 KiB, so its limit is 184 MiB instead of 8. Its size follows use. With five replicas in one process on a busy machine, one run, a revocation took 1.2 s beside 8 full shares, 3.2 s beside 32 and 7.1 s beside 64; more were not measured. The RTR test sends 16 MiB instead of the limit. | Equal shares of 5 MiB: 12 KiB for each of 420 members, or about 40 identities a year. |

No scenario file aims at a loss under a retired key, so the audit's rule was tried once in a lab with a hold time of five cycles: the drain skipped r4
and r5, and r5 learned of the revocation while r4 was isolated. r5 kept its routes unsigned, asked r4, and dropped them 1.5 cycles after the
revocation. The audit exempted that through the logged request.

## A third review

A model review, by a reviewer that wrote none of these changes: the black-box check's relaxations, and the tests of the three fixes above.

| Change | Verdict | Action |
|---|---|---|
| A lossless interval permits a fallback by session restart | Forced: P2 excepts a router that cannot get a key. It covers only the sender's session, within 1.5 s of a sample with that fallback and a view that is not fresh. The checks of routes are unchanged. The rate of restarts is not checked. | |
| `key report` is compared with the federation's limit, and a key's use is measured at every observer | Forced, but weaker: no row's verdict was checked any more, so any cause of a failed report passed. | An emergency must be `exceeded` exactly when the case expects that, and no key may be. |
| An `emergency` row counts as a key's row | Weaker: it excused every key with an emergency, and the manual only one that the federation revoked. | Limited to those keys |
| The return of origins is checked at b, not d | The expectation was wrong, since c has no key. But only the final tables required the prefix at d. | d must have it unsigned. |
| `unrecordedSKIs`: two keys in one case may be absent from the ledger | That `repo recover` loses entries is forced. That the report has no `missing` row for them is not: it is a product fault, which the manual states. The check of revoked keys in RTR responses still covers both. | Fixed later: every recovery gives a `missing` row, which the case requires |
| `federationSKIs = nil` in one case | Forced: the entry and the anchor's disk are lost, and a member cannot sign for the federation. The key must still be revoked at each replica, and the SLURM files must be empty. | |
| `TestSurveySumsAnswersAndLeavesNoProbe` | Stricter: every assertion stays, and the stalled router is asserted. | |
| Two cases of `TestP2` became `TestLossUnderRetiredKeyIsExemptOnlyIfUnavoidable` | Stricter: a cycle became 1.5, and seven violations are tested for each exemption. One allowance is wider: an emergency counts from its request, even a refused one, but not from a dry run. | |
| `revokeUsedKeyAndDropAfter` delays the view too | Needed: otherwise the new rule would fail the two cases of an early skip, even if the audit accepted that skip. | |
| `TestLargeCRLsOfOtherMembersDoNotBlockARevocation` | Stricter: a whole share instead of 4 KiB. It checks sizes only; 26 real shares are merged in a new test. | |
| The RTR client test sends 16 MiB | Twice the earlier size, but no longer the limit. A header at the limit is tested; a whole update of 184 MiB is not. | A header one byte above the limit must be refused. |

Of the black-box cases, only `anchor_backup_predates_each_entry_of_the_federation` was run after these changes, in the packed format.

Found by reading, and not fixed: a cache sends the whole trust update to a v0.2.0 router, which refuses one above 1 MiB and so gets no new view.
That was already so at the limit of 8 MiB. The upgrade guide now says it.

## Two races in tests

A model review by a non-author, from the logs of the failed runs.

| Change | Verdict |
|---|---|
| The external router's gate tests wait for the rollover that they started | Stricter. One had read the result of the rollover from its setup. |
| Interoperability tests poll with `RequireNever` | Sound, once the first check was made immediate. Testify's `Never` polled a router that the test's cleanup was stopping. |

## The first whole runs of the black-box check

Two runs had two failures each. A model that wrote none of the changes reviewed them from the logs and records.

| Failure | Change | Verdict |
|---|---|---|
| Caches seemed to move from serial 169 to 167 | The check keeps every serial that a key set may be | The check's fault: 166 and 169 had the same keys. A move back to a set that recurs later would pass. |
| A lab without push never converged | The case restarts its CAs with the default `manifest_lifetime` at its end | The check's fault: there was a new serial each second, and no view lagged by a cycle. The restart could hide bad state in a CA's memory, so it was removed again. Without push, `lab status` now accepts an older serial whose keys and ROAs equal the latest view's. |
| A request met a CA that was not listening yet | The request is repeated while the connection is refused | The check's fault; the assertion is unchanged. |
| A command that waited for a takeover failed | The wait continues for 5 s without any answer | The product's fault: a standby closes its listener for 2 ms when it takes over. The review found that the fix missed a holder that hangs, which is now covered too. |

A first query for the active CA that falls into those 2 ms is repeated since ce114e0, if the command lists more than one CA, and a reload since bed7525.
A command that queries each daemon once can still fail then, with a clear error.

## A fourth review

A model review by a non-author, by reading unless a test is named.

| Change | Verdict |
|---|---|
| e8b73ce: a route flush is repeated | Sound. Only that one error is repeated, a last failure still ends the case, and the repair's timeout starts after the flush as before. |
| 2e3a626, ce114e0: polls during a takeover are bounded and repeated | Sound. A cancelled poll is followed by another, and the last one is not bounded, so a slow CA still answers. The test has one failed answer in a row instead of two, and four more cases. |
| ed7694b: a `missing` row for each recovery | Sound, and the black-box check is stricter. A recovery from a disk whose ledger is empty gives no such row. |
| 501bae7: a lab without push converges on equal digests | Forced. It needs the same epoch, keys, retired keys and ROAs, and a fresh view; labs with push still need equal serials. The audit is unchanged. |
| `TestResignOfManyGroupsTakesBoundedVerifications` counts routes in the table | Forced, since equal checks now count once. The upper bound stays, and a lower one is added. |
| `TestPauseIsZeroForFewProbesAndShortInAnEmergency`, split | Forced: up to 16 emergencies have no pause instead of 20 ms. More than 16 get the scheduled pause, which is weaker than before. |
| Two report tests state 100 and 200 ms instead of using `maxPause` | Forced by the shorter pause. The emergency's limit of 50 ms is unchanged. |
| Two mutants get a second edit | Needed: re-signs have a second code path. Each must still fail for the same promise. |
| 08af478: the federation's runbook test waits until the signer has stopped | Forced: nothing orders its view and its peers' fallback. It must still stop within the same minute. |
| b6e6ffc: other ports in the black-box check | No check, limit or workload changes. |
| 036fe58: the ledger applies before a batch's requests | Sound. `TestRolloverIsAcceptedInTheBatchThatEndsItsRoutersDecommissioning` fails without it. |
| 278ae15: allowed keys in a fallback | **Fault** for P2: a stage gate bypasses a degraded view, and the list would have kept the new key's routes unusable. Fixed in 98780ae, whose test is stricter. |
| cb1f18e, 287059a: an emergency's end, and the keys of a lost one | No fault found. |
| cf99660: a round of ageing ends after 0.5 s without a signature | Weaker than empty queues: a router that stalls for that long could merge two rounds, which makes the table less aged. Not measured by the reviewer. |

| Speed change | Verdict |
|---|---|
| a5b871b: raw system calls for the transition log | **Fault**: a disk that blocks would stop the whole process, keepalives included. Reverted. |
| 9b6c131: probes as differences | **Fault**: a CA that repeated a probe with other flags gave every cache a difference that it could not apply, which stops all drains. Fixed; `TestProbeThatACARepeatsWithOtherFlagsIsListedOnce` failed before. A cache now also asks for the whole list after such an error. |
| d35de37: pipelined Raft messages and reads | Safe in any order of delivery. Reading missed the [repeated appends](fault-scenarios.md#a-resumed-replica-that-did-not-catch-up); whether they were as many before this commit was not measured. |
| Direct sends, shared re-sign plans, the first signer's sets, prefetching, the attestation cache, single verification of repeated checks, paced probes, reads and postponement, partial revalidation, bulk reads | No fault found in the order per prefix, drain proofs, gates or locking |

The reviewer's own fix of the repeated appends was read by the author of d35de37, who found no fault.

## A fifth review

A model review by a non-author, by reading only. No existing test was changed by these commits.

| Change | Verdict |
|---|---|
| bed7525: a reload is repeated | Sound. One daemon that is down makes all selected ones reload twice. The test covers a closed connection, but the observed failure was a refused one. |
| b5d85d5: a longer hedge delay after slow answers | Safe, but failover is slower. Latencies do not expire, so after two answers of 5 s a silent replica costs 15 s instead of 3. That exceeds the CA's 10 s for recording a command in the ledger and 5 s for confirming its lease. With a cycle up to 45 s, two silent replicas can cost 0.67 cycle, more than an emergency's limit or the lease. No test combines slow answers with a silent replica. |
| f1a33c1: a late switch shortens an emergency's drain | Right for a switch within 0.5 cycle, and no deadline is later than before. A later switch can still miss 0.6 cycle. Between 0.5 and 1 cycle the routers then also have only 0.1 cycle, the switch included, so more routes can be lost. External routers are unaffected. |
| 428a7ca: a burst starts with two slots | Sound. The first acquisition replaces the initial count of 0, and the count is reset only while no slot is in use. |
| fb2f89f: sessions share sets unless their prefix filters differ | Sound: a set's members have equal attributes, so rules without prefixes decide alike for all. A member whose attributes or origin state change later stays visible in its old set. |

Three black-box cases failed P5 at their first checkpoint, while about 30 labs started (seed 3432957051). The diagnosis was that the checker's
process had stalled for 2 to 3 s, and that the routers had written every route. **The records support a fault of the check, with two corrections.**

- All 780, 800 and 40 violations are routes that the checker recorded 0.6 to 1.5 s after the checkpoint. No later checkpoint failed.
- For 480 of them the checker is provably at fault: it read them 1.8 s before the checkpoint, and appended them to its record at least 2.8 s after reading them.
- Single goroutines stalled, not the process. The three records together have no gap above 0.2 s, while status requests took up to 3.8 s.
- That the routers had written the other 1,140 is an inference, since no log has the time of a write. `lab status` had shown no queued or unwritten
  prefix on any session at least 1.5 s before each checkpoint.

The check is unchanged: a checkpoint follows convergence by a fixed 1.5 s and does not wait for the observers, so the failure can recur.

After this review, the hedge delay was limited to 3 s again, with a test of slow answers before a silent replica.

A sixth model review, by a non-author and by reading, covered the commits from there to 0c38544. It found the black-box check stricter, and one fault: a new enrolment ended
the refusal of the old CA's keys before the trust anchor had published. A test reproduced that, and the refusal now follows the published enrolment.
That last change has had no review.

## The tests that the redesigns after v0.3.0 deleted

A model review by a non-author. It read the body of every test of 8ca1e4a whose name is gone, and the changed assertions of those that stay; helpers of tests were
read only in part. "Relay" and "registry" name the two designs ([relay](relay.md), [one fallback](one-fallback.md), [islands](island-gates.md); [logs](authority-logs.md),
[records](revocation-records.md)). Some replacements were matched by name alone; those are marked †.

### Ported, and failed

| Old test | What had come back | Fix |
|---|---|---|
| `ReloadThatTimesOutIsNeverApplied` | The outbox had no write timeout. On real processes with `fsync` delayed by 20 s, `config reload` timed out, and its freeze took effect later. A failed flush of the directory also left the change queued. | The write or its timeout decides; the outbox hides the file until then and removes a late one. The same trial is now refused after 5 s and freezes nothing. A crash while the directory's flush hangs can still leave the file. |
| `LaterCertificateRepairsLostRollover` | A queued `certify` of another CA key replaced, for good, the key that a later `certify` had confirmed. | It replaces no key once the member has a later request. Repeating the command repairs a lost rollover in that case. |
| `RevocationStartsAtTheFirstCommandOfAnyHost` | A revocation queued at a host that did not know the member did not date the recorded one back, so its hour started late. | It covers the latest enrolment even if that has ended. After a further enrolment it still cannot, as in v0.3.0's test. |

The last two were reproduced on the fold and the ledger, not on processes.

### Ported, and passed

| Old tests | Behaviour | Now in |
|---|---|---|
| `lost_rollover`: `CertificateOfLostRollover…`, `LaterCertificateOfPreviousKey…`, `TakeoverMergesUnpublishedChange…`; `RepeatedRevocationStarts…` | A queued command undoes no CA key rollover, and dates no later enrolment's revocation | `federation/request_test.go` |
| `origin_recovery`: `…OutliveRepeatedRevocation`, `CopiesFollowRevocation…`, `…ReturnUnderAnotherHost` (2) | Copies of ROAs stay until the member returns, and no longer | `anchor/origins_test.go` |
| `UnlistedRouterOfAnEarlierEnrolment…` | An intruder's router gets no key after a new enrolment | `ca/earlier_enrolment_test.go`; for v0.3.0's stored flag, `member/seed_test.go` |
| `TakeoverKeepsAnEmptyROASet` | An outdated file does not bring back the last ROA | `ca/earlier_enrolment_test.go` |
| `KeyRevocationFromBeforeTheLedger…` | Imported emergencies keep their duration. Its third source, the provisional ledger, is gone. | `member/import_duration_test.go` |
| `ForgedRouteStaysInvalidWhileItsKeyIsRevoked…`, `SignatureWithoutARecordedPublicKey…`, `PackedRoutesUnderTheRevokedKey…` | A returning key validates no forgery | `router/returning_key_test.go` |
| `restart_fallback`, `…UntilARevokedSignerHasSentItsRoutesUnsigned` | A restarted router's End-of-RIB follows the unsigned routes. The peer is now a Pathseal one, since only that gets a fallback under a fresh view. | `router/restart_fallback_test.go` |

### Replaced by a test as strict

| Old tests | Present tests |
|---|---|
| `anchor/simulation`, `CertificateFromAWrongClock…`; `RevokedSerialOfSuccessor…` | `NoOutboxTakeoverOrRestoreUndoesADecision`, which has no lost rollover (hence the ports); `RecoveredCertificateWithRevokedSerial…`† |
| `SavedOriginsReplaceOlderROAs…`, `…DoNotUndoEndOnAnotherHost` | `CopiesOutliveARecovery…`, `EndOfARevokedMembersOrigins…` |
| `outdated_config` (5), `DelayedRemoval…`, `RolloverIsAcceptedInTheBatch…`, `ConfiguredFreezeThatIsCommitted…` | `ca/member_log_test.go`. By the registry's rule, `ca apply-config` and not a reload applies an outdated file, and a start lifts no freeze. |
| `publisher/takeover`, `roa_changes`, `follower`'s standby tests | `roa_takeover_test.go`, `RevokedROAsStayUntil…`, `StandbyPushesItsLostEntries…`, `CacheReturnsTheFederationsRevocation…`† |
| `StandbyAnchorRecordsOnly…` | `RevocationStartsAtTheEarlierRequest…`, `LeaseFencesCommits…`† |
| `WaveAllowsTheFallbackOnly…`, and the stage gate's six | `DrainOfAKeyThatMayBeStolen…`†, `DrainOfADecommissionedRouter…`†, `StageGateWaitsFor…`† |
| `fallback_stale_peer` (6) | `path_keys_test.go`, `missing_keys_test.go`: the receiver rejects what the sender withheld |
| `ImportReloadKeeps…` (2), `recovered_key` (2), `retired_keys` (2), `FallbackForForgedKey…`, `OutdatedRouteOutlasts…` | `EmergencyMakesARetiredKeyAStolenOne`, `OutdatedPredecessor…`, `ForgedRouteStaysInvalidUnderARetiredKey…`, `RoutesUnderRetiredKey…`, `FallbackForForgedKeyStarts…` |
| `cache/notices`: revoked, retired and withheld keys; `ledger/notice_derived` | `cache/revocations_test.go`, `ledger/revoked_keys_test.go`†. A withheld key no longer returns. |
| `ProbeThatACARepeatsWithOtherFlags…`, `report/liveness`, `report/scale` (4), the pause tests of `egress`, `fib` and reloads | `OnlyAProbeWhoseGateAllows…`, `silent_routers`†, the summaries' tests†, the tests of held prefixes† |
| `BlockedChangeOfTheDirectory…` | `BlockedWriteTimesOut…`; the lock is gone. No test raises `members_not_saved`. |

### Ended by a design

| Old tests | Design |
|---|---|
| `fallback_revoked_hop` (3), `fallback/removed` (14), the requests in `fallback/fallback_test.go`, `PeerGetsExactlyTheRequestedRoutes…`, `RouteThatChangesDuringARecheck…`, `StalledDrainIsFreedByRestarting…`, `SessionRestartsForTheFallback…` (2) | Relay: subtypes 0x10 to 0x12 and 0x14, rechecks and three reasons for a fallback are deleted |
| `StandardPeerWithARevokedKey…` (2), `RoutesUnderTheRevokedKeyOfAPeerExpire…`, `…CarriesARevokedStandardSignerUnsigned`, `DumpExemptsThePeerHop…`; `…IsUnsignedForExportRules` | Relay: a peer's own revoked key is rejected; a retired key changes only a label |
| The tests of "unprotected" routers in `report`, `rollover` and `report_details`; `StalledDrainWaitsWhileARouterRejectsUnsignedRoutes` | Relay: `--allow-fallback` opens the gate even then |
| `stalled_drain` (3), `previous_trust`, `ledger_import`, the follower's provisional ledger, `justification` (2), three RTR client tests | Registry: no running v0.2.0 node is served. `StoppedFederationOfEachReleaseOpensWhole`† has its files. |
| `RevocationWithoutTheAnchorsSignatureIsIgnored`, `LocatorOfALaterKey…` | Registry: replicas admit records, and caches check their signatures and not the trust anchor's |

**Weaker, and left.** That last row moves trust to the replicas. An emergency's publication now waits up to 0.1 cycle for replacement ROAs, where it waited not at all
([why](member-log.md)). Between routers of two releases, a stale one can send a revoked route unsigned, as to a standard peer.

### The audit's rules

| Rule | Now |
|---|---|
| Pending to valid beside a ROA change | Deleted. The router records the key as the cause, since nothing else makes a pending route usable. |
| An ordered rollover was due only at the order's deadline | It has an emergency's 0.6 and 2.6 cycles, from the order's request. The deadline applies only to an external router, without push, or after a fault, an injection or a command to a router anywhere in the lab, because an ordered gate then waits by design. |
| `key revoke` counted even if refused | The command logs a refusal, which cancels the request. One without an answer counts, since it may have taken effect. |
| A cut-off router's session restart within a cycle | It needs a pending route from that peer since the key's publication. If both routers are cut off, each passes as the other's peer. It exempts no loss. |
| A change of path keys needs no cause | Stays. It applies only to a route that is unsigned and usable before and after, so it is no loss and no downgrade; a selection that follows is a violation; and P4 counts path keys as uses, which v0.3.0 could not see. Four new cases. |
| Found here: a re-sign from `valid` to `retired` needed no cause | It needs a retirement's, because it shows a drain that ended early. |

The simulator's fixed seeds, its saved scenarios and 40 new seeds pass with these rules.

### Unused code

`deadcode` and a search for declarations and fields without a use found little. Deleted: the ledger precondition of a log write, which no writer set, with its two wire fields,
`TrustAnchor.CertifyMember`, `Import.UsesOriginState` and two mentions of running v0.2.0 replicas. Left: about ten functions that only tests call, and `bgp.PeerConfig.RequireRole`, which no setting reaches.

## The checks that changed after v0.4.0

A model review by a non-author, of 10718ff3 to 7ddce0f2 and of five later changes.

### The audit

| Change | Verdict |
|---|---|
| Changes travel by partition and file (`remote`, `store`, `host`, `trace`), and faults are indexed on all cores | The same rules. No cause crosses classes. A truncated scan, a missing router and a truncated request each end the audit with an error. |
| `--since` | It discards findings, not state, and is off by default. |
| Backlogs | A new allowance, which [starved labs](starvation.md#late-updates) need. It trusts the sender's log, needs a change of the same prefix and an unused count, and extends no command. |
| Records of best external routes | A new allowance that exempts no loss |
| A crash explains the next start, however late; a slow request lasts until its answer | Wider in time only. A crash still explains one start, and a request only its prefixes. |
| A peer's fallback needs that peer's own log; no downgrade on a signed session; only 5 s of a slow publication move a deadline | Stricter |
| Key communities name a key | As strict as the key itself |
| `isBehindFailure` | Weaker, and since removed with `skip_hung_routers` |
| Any external router extended a whole order | Weaker. [Limited to its island](bugs/audit-extends-order-in-other-islands.md). |

### Tests and scripts

| Test | Verdict | Action |
|---|---|---|
| The federation's property test | Its model follows the [new rule](federation-log.md), and its clocks now jump. It takes from the product whether a superseded revocation counts as a decision, but not what that ends. | |
| `QueuedRenewalOfAReplacedKeyAppliesToItsSuccessor` | Forced: a superseded certification now has no effect, which three cases check. | |
| `RevocationStartsAtTheFirstCommandOfAnyHost`, the case of a directory that lacks the member | **Weaker, and the product with it:** the case fails when restored. Without clocks, a request that names no enrolment may be older than the revoked one. So the key report starts the hour at the repeated command, unless that has `--suspected-at`. The first command has failed, and needs the member's TLS record in a directory that lacks its enrolment. | Left |
| `lease`, `ca_key`, `commands`, `leaderless_revocation` | Only their way to start commands changed. They also run on real processes, and one test is new. | |
| `clock_skew` | The same assertions, on virtual time only. It no longer skips with a toolchain in the module cache. | |
| `member_recovery` | It waits for the emergency's record, which can follow the key's revocation, and checks the same content. | |
| `lost-emergency-retires-stolen-key` | The old script expected an effect of a request that no surviving process knew. The new one requires the command's failure, an effect in the two cases that allow one, and the routes' end in half a cycle instead of one. | |
| `EmergencyRevokesAlthoughTheRepositoryRefusesItsNewKey` | It has moved to `unpublished_key_test.go`. It needs no refusal any more, and requires the revocation after 0.1 cycle instead of 0.2, with a complete drain. | |
| `FederationEmergencyWithdrawsNoRouteOnTheWire` exempts the stopped router | Forced: its only peer cannot report, so it may be a cut-off router that would [lose routes](order-gates.md). But nothing checked the old claim where it still holds, or the hold. | The case without an exemption must name r2 as its holdout. `StoppedRouterAndCAHoldOnlyTheKeysOfThatCAInAnOrder` has the old counts with a Pathseal peer. |
| `RandomPackedUpdatesKeepOrderPerPrefix` kept every set | Weaker | [Its peer drops sets and requests them](bugs/random-packed-test-meets-dropped-set.md). |
| `emergency_follows_retirement` counts from the revocation | Right: ending the routes at the request [lost them](failed-routers.md#emergencies) and gained nothing, since the newer key is valid as long. The bound ends 0.7 cycle after the request, and the routes' own expiry is 1.5 cycles after the first revocation. Two other cases keep the old bound for `key revoke`. | |
| The black box's SLURM file allows any revoked key | Right. A scheduled revocation belongs in it if it preceded the withdrawal, and no command shows that. A check that allowed one only beside an emergency or lost writes failed several cases, one of them without a fault of the CA or the repository. `TestSLURMFilterOutlastsTheWithdrawalOfItsCertificate` checks that the others are omitted. The check had also begun to allow a repeated key. | No key may be repeated. |
| The scenarios of retired routes, deleted with `skip_hung_routers` | Weaker: a drain that skips cut-off routers still leaves such routes. | `EmergencyWaitsForRetiredRoutes` and `RetiredRoutesSurviveAnOrderAndTheLossOfTheCA` get them that way. The other two tested only the setting. |
