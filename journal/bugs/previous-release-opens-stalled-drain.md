# Bug 307: nodes of v0.2.0 opened a stalled drain

A model tester found it. In the set-up of [bug 254](stalled-drain-revokes-key-in-use.md), 20 of 20 prefixes were still withdrawn without
`--allow-fallback` if the stalled peer's neighbour, or any one of its caches, ran v0.2.0.

**Cause.** `KeepsSignatures` is a prohibition that v0.2.0 lacks. Its caches relay probes without it, and a router acts on the union of its caches' probes.

**Fix, for caches.** The RTR client sets the flag on each probe of a `pathseal-rtr/2` session. The wire format is unchanged.

**Test.** `TestProbesOfAPreviousReleaseCacheKeepSignatures`.

**Cost.** `--allow-fallback` has no effect on a router whose caches all run v0.2.0. The fix also caused [bug 330](previous-cache-holds-decommission.md).

**Fix, for a v0.2.0 router.** It asks for unsigned routes after a cycle of probes, and then reports the same zero as after a re-sign. It ends both its timer and its
request two cycles after the last probe. So if a router without details has routes under the key after two thirds of a cycle, the CA stops probing for 2.5 cycles.
It does the same if it had no evidence while such a router may have asked, as after its own restart.

| Other option | Result |
|---|---|
| Stop after any gap in the evidence of a third of a cycle | Built first. In three simulations with slow messages, drains never ended. |
| Send it scheduled probes as emergencies, for which it does not ask | Not built. It prioritises only 8 networks, so real emergencies lose their priority. |
| Hold each drain that took a cycle while a router has no details | Not built. That also holds every slow but complete drain until an operator acts. |

**Tests.** `TestPreviousReleaseRouterIsNotProbedUntilItsStallTimeout`, `TestPreviousReleaseRouterOpensNoDrainWhileTheCAHasNoEvidence` and
`TestDrainThatAPreviousReleaseRouterHoldsIsOverriddenBeforeTheExpiry`.

**Cost.** While a router or all of its caches run v0.2.0, a slow drain, or one across a restart of the CA, takes up to 2.5 cycles longer. So does a later
`--allow-fallback`. The fix needs the CA and the replicas of this release.

By their source, a leader and a cache that are both of 8d20c4c also allow the fallback without asking the gate. That was not run.
