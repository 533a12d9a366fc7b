# Checks that were replaced or tightened

| Check | Change | Reason |
|---|---|---|
| Black-box `recover_loses_federation_revocation_and_anchor_disk` | It expects the federation's revocation in every SLURM file. | It expected the loss of that entry, which the member's CA now restores. |
| Black-box `probeReachability` and `tls_root_is_replaced_during_anchor_key_rollover` | They wait for the node's listener first. | Under load they sent a request before the restarted node listened. |
| Mutant `a shared plan outlives a change to its routes` | `TestPackedResignsUseNoOutdatedPlan` must fail on it. | The earlier test needed one order of senders, and failed in 4 of 40 runs under load. |
| `TestPeerThatIgnoresTheFallbackHoldsNoDrain` | Its rollover allows the fallback. | Since bug 254, a stalled drain asks for unsigned routes only then. |
| `TestCutOffReflectorsKeepRoutesOfTheirClients` | It waits for convergence before the partition. | The partition once came 44 ms after the standby's publication, so the next stage gate rightly waited. |
| Scenario files | Each also runs in standard BGPsec with push. | That is the routers' default. |

The first whole black-box run on the fixed code shared a machine with a load average above 170. Two emergencies exceeded 0.6 cycle after
publications of 1.5 and 2.2 s. Two labs each lost about 750 routes for at most 0.35 s, both from the same millisecond, which suggests a stall of the machine.
In a second run on a shared machine, with the seed 2264897830, two emergencies of the random rounds exceeded 0.6 cycle again.

## Five reproduction scripts: a model review, by a non-author

The scripts of bugs 38 and 63 to 65 expect a scheduled rollover to finish beside a cut-off router or, for bug 38, a peer that does not re-sign.
It now waits, as `TestScheduledSwitchWaitsForACutOffRouterUntilItHealsOrDies` and `TestStalledDrainWaitsWithoutAllowFallback` require.
With `allow_fallback` in that request and no other change, each passed its one run: no withdrawal for 63 to 65, and no route after 1.5 cycles for 38.

The script of bug 68 passes without that bug's fix too. Its route is under the peer's own key, whose revocation the router now
[ignores](bugs/peer-under-own-revoked-key-stays-in-use.md), and it takes its own timeout for a late withdrawal.

| Script | Earlier replacement | As strict? | Added |
|---|---|---|---|
| [`full-mesh-loses-routes-when-signing-resumes`](bugs/full-mesh-loses-routes-when-signing-resumes.md) (63) | `TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce` | No: it counts no withdrawals. | `TestIBGPWithdrawalWaitsForTheFallbackOfACutOffPeer` times the first withdrawal. |
| [`reflector-clusters-lose-routes-in-rollover`](bugs/reflector-clusters-lose-routes-in-rollover.md) (64) | `TestReflectorSendsItsClientsRouteInPlaceOfWithdrawal` | The same | Its case with a client's route |
| [`fallback-end-drops-routes-at-cut-off-router`](bugs/fallback-end-drops-routes-at-cut-off-router.md) (65) | That of bug 63 | No: it passed with a period of a quarter of the refresh timeout. | The same test, which fails with that period |
| [`retired-key-routes-stay-in-use`](bugs/retired-key-routes-stay-in-use.md) (38) | `TestRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation`, `TestRoutesOfAPeerThatNeverResignsGoWithTheRequest` | For a Pathseal peer. The second has the script's standard peer, but allows 20 cycles. | `TestRequestForRetiredKeyEndsWithItsRetention`, for both kinds of peer |
| [`reload-expires-retired-route`](bugs/reload-expires-retired-route.md) (68) | `TestImportReloadKeepsRoutesUnderARetiredKey` | No: it checks neither the route's lifetime nor `peer drain`. | `TestReloadAndPeerDrainKeepTheTimeoutOfARetiredKey` requires 1.4 cycles, where the script required 1.3. |

Each added test failed in a build without the respective fix, and so did the earlier router tests of bugs 38, 63, 64 and 68.
They check one router. None races several borders with 20,000 prefixes, as the scripts of bugs 63 and 64 do.

## A second model review, by a non-author

At b2172c2, the scripts of bugs 38 and 63 to 65 again passed one run each with `allow_fallback`. No replacement races several borders with 20,000 prefixes.

| Check | Finding | Change |
|---|---|---|
| Replacements for bug 38 | Weaker: none had the limit of two cycles for a standard peer. | `TestStandardPeersRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation` |
| `TestIBGPWithdrawalWaitsForTheFallbackOfACutOffPeer` | Weaker: it lacked the trigger of bug 64. | A case in which the client's route becomes unsigned |
| `TestReloadAndPeerDrainKeepTheTimeoutOfARetiredKey` | As strict as the script of bug 68. | None |
| `TestCAThatTakesTheLeaseBackIgnoresAnUnchangedReloadAndRestart` | Its version of e364a0d required bug 335. It still fails if an unchanged reload or a start advances `config_epoch`. | None |
| Narrowed scripts of bugs 200 and 335 | Their versions of e364a0d pass, and a Go test fails without each fix. | None |
| Narrowed script of bug 332 | Its version of e364a0d failed in 2 of 3 runs, both in the order that it now forces. With the other order forced, 3 of 3 passed. The Go test fails without the fix. | None |
| `TestCollisionFollowsTheRouterIDIfTheOutboundConnectionIsNotConfirmed` | It passed without the fix of bug 359. | It requires the wait. No test requires that an error ends the wait early. |
| `TestCertificationIsRepeatedOnlyForTheSameKeysAndResources` | It fails without the fix, but passed without the comparison of the TLS key. | Requests that differ in only one key |
| `TestStandbysChangeBelongsToTheFirstEpochThatFollowsIt` | It fails without the fix, but does not cover the epoch in the lease response. | `TestCAThatTakesTheLeaseBackKeepsAStandbysChangeDuringTheOutage` |
| Tests of bugs 330 and 400 | They fail without the router's or the CA's part of 330, and without each of the three parts of 400. | None |
| Test of bug 398 | It covers only a helper function. | `TestStandbyAnchorStoresCertificateDespiteKeyOfLostRollover` |

Each added or changed test failed in a build in which the respective fix was removed or weakened.

## The reproduction scripts after the redesigns

A model review by a non-author of the redesigns, of the scripts that did not exit with 0 at 20031f27. None showed a new bug. "Adapted" means a copy with only the
stated change, run once. "Relay" and "registry" name the designs ([relay](relay.md), [one fallback](one-fallback.md), [islands](island-gates.md); [logs](authority-logs.md),
[records](revocation-records.md)). A replacement marked **new** was written for this review, and fails without its fix.

| Script | Why it fails | Adapted copy | Replacement |
|---|---|---|---|
| `emergency-misses-key-of-former-name` | Relay: "a router outside the signer's island delays no gate". The former name's drain ends before the emergency, and `key list` omits a removed router. | Passes with a paused router of the island, and `key show` | `TestEmergencyEndsAfterTheRevocationOfAFormerKey` covers only the state machine. **New:** `TestEmergencyRevokesTheDrainingKeyOfTheRoutersFormerName` runs the CA. |
| `key-report-omits-key-of-unconfirmed-switch` | Relay: "an island with a foreign session has an unknown extent". The script's observer makes the young standby wait two cycles, and the script allows 5 s. | Passes with 25 s for that step | The two `TestKeyOfAPreemptedSwitch…` tests; both fail without the fix. |
| `keyless-router-waits-at-stage-gate` | Relay: the stopped router is outside the island, and `no_fallback` is deleted. | Passes with a cut-off router in the island | `TestStageGateStopsWaitingForTheFallbackOnceTheRouterHasNoUsableKey`: both of the script's losses, in 3 cycles instead of 13 |
| `revoked-hop-blocks-all-routes-of-peer` | Relay: "a revoked key is rejected on every hop, a peer's own included". It is an exception to P5 in the manual. | | The opposite is required by `TestRevokedKeyOfThePeerIsRejected` and the script `peer-under-own-revoked-key-stays-in-use`. |
| `retired-route-matches-valid-export-rule` | Relay: "a retired key changes only a label", with the same policy result. | Passes with that expectation, a blocked relay and `allow_fallback` | `TestRouteUnderRetiredKeyIsValidForExportRules` |
| `reload-expires-retired-route` | Relay: the router is no longer cut off, and so holds the drain. | Passes with a blocked relay and `allow_fallback`: 1.50 cycles | `TestReloadAndPeerDrainKeepTheTimeoutOfARetiredKey`: 1.4 cycles instead of 1.3 |
| `full-mesh-loses-routes-when-signing-resumes` | Relay: "a test that blocks only a router's caches no longer cuts it off". | | The script of that name. It has 2 rounds instead of 4, but forces the race with a backlog, and [loses every route](one-fallback.md#measurements) without the fix. It passed with 4 rounds, also with `--relay`. |
| `reflector-clusters-lose-routes-in-rollover` | The same | | The script of that name. It has 3 rounds instead of 5, and failed in 3 of 3 runs without the fix (2,517 to 3,021 withdrawals). It passed with 5 rounds, also with `--relay`. |
| `short-expire-interval-drops-routes` | Relay: each router has both caches of the federation. The script replaces two of the three. | Passes with all three replaced | None covered it. **New:** `TestRouterLeavesBGPsecBeforeAFreshViewExpires`, with the script's timers. `TestCutOffRouterLeavesBGPsecBeforeKeysExpire` has the sessions' part. |
| `re-enrolment-forgets-unlisted-router` | Registry: "a new enrolment starts a new log, so it inherits nothing from an intruder". So there is no alarm; the router gets its key once it is listed. | | `TestUnlistedRouterOfAnEarlierEnrolmentIsNotEnrolledUntilItIsConfigured` |
| `retired-root-successor-returns` | Registry: "`certify` and `revoke` are one commit each". The copy's `certify --replace` now ends the member's enrolment, so the renewal is rightly refused. | Passes with an operator of the copy | `TestRetiredTLSRootDoesNotReturnWithALaterIssue` also restarts the nodes. `TestSecondSuccessorOfALeakedRootIsNeverTrustedAgain` has a member under the copy's root. |
| `duplicate-address-becomes-next-hop` | No fix can pass: Linux refuses the peer's address as a gateway ("Gateway can not be a local address") while a duplicate of it is listed. | | The script of that name requires the selection instead of the kernel route, and the same next hop. |
| `previous-release-cache-keeps-revoked-key` | It runs v0.2.0 nodes, which the registry no longer serves. | Passes unchanged with v0.3.0 | The script of that name |
| `upgrade-reports-member-revocation-twice` | The same | Passes with v0.3.0 and format 5 | The script of that name |
| `suspected-at-dropped-by-previous-ca` | The same | The same | **New:** the script of that name. It accepts neither a warning nor a failed command, and fails if the time is not sent. |
| `previous-release-peer-admits-revoked-route` | The same | With v0.3.0, no route under the revoked key is used. The peer's own routes are lost, as a standard peer's are. `--control` and `--degraded` pass unchanged. | `TestRevokedKeyOfThePeerIsRejected`: the router no longer asks such a peer for unsigned routes. |
| `large-trust-update-stops-previous-release-router` | The same | Passes with v0.3.0 | None is needed: v0.3.0 has today's limit of 184 MiB. `TestExtendedSessionCarriesEveryExtension` sends 16 MiB. |
| `standard-cache-router-loses-late-resigns` | Known issue 73 | | The script of that name, as an expected failure |
| `igp-route-nexthop-object`, `reload-prefix-limit`, `takeover-fails-read-commands` | They failed once on a saturated disk, which was not traced. | They pass unchanged on tmpfs. | |
| `random-faults` | Registry: records reach caches "at once", so a view can lack a revoked key that its serial still has. An edit while a CA has lost its disk needs `ca apply-config`. | See below | |
| `random-paths` | [Cumulative attestations](router-memory.md), and known issue 319, on which v0.3.0 fails too | See below | `TestAttestationOmitsMembersThatThePeerLacksOnThatPath` |

Ten scripts that exit with 0 had lost part of their fault. Two replace only two of a router's three caches, and eight block its caches but not the relay. All ten pass with the whole fault.

**`random-faults`.** The copy lets a view or an RTR response lack a key of its serial only if that key is withdrawn later, and its revocation was requested before the sample.
It runs `ca apply-config` if a CA that had a fault still raises `config_differs` after a reload. The seeds 9101 to 9110 then had no violation, with 374 faults.
The first runs of two seeds had failed, and led to those rules: 9101 on scheduled revocations whose records preceded the selected cache's serial, and 9103 on a ROA that was removed while its CA had no disk.

**`random-paths`.** The script requires that each member of an attestation is announced under exactly its hops, SKIs included. Two cases now differ:

- The peer has the member with the same path under older keys, and its re-sign is still queued.
- The member is withdrawn after the attestation was dequeued, and the withdrawal overtakes it (seed 9205, 4 of 33 runs).

In both, the router had selected that route and exported it to that peer when it dequeued the attestation. So the peer gets no more than a re-sign at that moment would give it.
The copy accepts a member that the peer has held on that set and path since the last convergence, and announces no withdrawn key again. It passed 60 s on each of the seeds 9205 and 9207 to 9213,
and a stricter version on 9201 to 9204 and 9206. It fails if the router attests a member that it selects on another path. It does not decode batch signatures.
