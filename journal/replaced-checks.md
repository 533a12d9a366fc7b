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
