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
[ignores](bug-peer-under-own-revoked-key-stays-in-use.md), and it takes its own timeout for a late withdrawal.

| Script | Earlier replacement | As strict? | Added |
|---|---|---|---|
| [`full-mesh-loses-routes-when-signing-resumes`](bug-full-mesh-loses-routes-when-signing-resumes.md) (63) | `TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce` | No: it counts no withdrawals. | `TestIBGPWithdrawalWaitsForTheFallbackOfACutOffPeer` times the first withdrawal. |
| [`reflector-clusters-lose-routes-in-rollover`](bug-reflector-clusters-lose-routes-in-rollover.md) (64) | `TestReflectorSendsItsClientsRouteInPlaceOfWithdrawal` | The same | Its case with a client's route |
| [`fallback-end-drops-routes-at-cut-off-router`](bug-fallback-end-drops-routes-at-cut-off-router.md) (65) | That of bug 63 | No: it passed with a period of a quarter of the refresh timeout. | The same test, which fails with that period |
| [`retired-key-routes-stay-in-use`](bug-retired-key-routes-stay-in-use.md) (38) | `TestRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation`, `TestRoutesOfAPeerThatNeverResignsGoWithTheRequest` | For a Pathseal peer. The second has the script's standard peer, but allows 20 cycles. | `TestRequestForRetiredKeyEndsWithItsRetention`, for both kinds of peer |
| [`reload-expires-retired-route`](bug-reload-expires-retired-route.md) (68) | `TestImportReloadKeepsRoutesUnderARetiredKey` | No: it checks neither the route's lifetime nor `peer drain`. | `TestReloadAndPeerDrainKeepTheTimeoutOfARetiredKey` requires 1.4 cycles, where the script required 1.3. |

Each added test failed in a build without the respective fix, and so did the earlier router tests of bugs 38, 63, 64 and 68.
They check one router. None races several borders with 20,000 prefixes, as the scripts of bugs 63 and 64 do. No second model has checked the added tests.
