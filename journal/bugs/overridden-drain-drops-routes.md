# Bug 76: gates were overridden after 144 cycles

A model tester found it. A standard peer without graceful restart never re-signed. The drain was overridden after 144 cycles, and 20 of 20 routes went.

**Cause.** The next rollover queued behind the drain, so the drain had to end for the rotation to continue.

**Fix.** The next rollover starts once a drain has lasted 144 cycles, so the router keeps changing its signing key on schedule. The old key stays published
until 144 cycles before its certificate expires, which would cost its routes in any case. The stage gate waits as long since
[bug 66](tagged-unsigned-routes-lost-in-rollover.md).

| Option | Result |
|---|---|
| Hold the drain and the queue | Rejected: one peer would stop the router's rotation. |
| Renew the old certificate | Rejected: one peer could keep a key valid for good. |
| Also wait for the key of a decommissioned router, of a recovery, or of unknown cause | Rejected: somebody may still sign with it. These keep 144 cycles. |

**Tests.** `TestHeldDrainKeepsItsKeyPublishedAndDoesNotStopTheSchedule`, `TestDependentHoldoutIsNamedAndOverridden144CyclesBeforeTheExpiry` and
`TestDrainOfADecommissionedRouterIsOverriddenAfter144Cycles`.

**Cost.** A peer that does not re-sign, or replays, keeps a replaced key valid for up to 89 days from its issue, with `gate_held` raised throughout.
`key revoke` ends that.

**One variant is open.** A silent router none of whose BGPsec peers reports gives the same evidence whether it is cut off or dead. Waiting for it would let
a dead router stop the federation's rotation, so its stage gate still opens 144 cycles after the key's publication. Its own CA could tell only
where the partition spares that CA's paths to the router and the repository; that was not built.
The expected-failure test is [its script](../../knownissues/scripts/stage-gate-overridden-without-reporting-peer).

**Attempt.** A build awaited such a router like one that is known to run. With that router killed, another member's rollover stayed in `stage` with a
deadline 90 days away, against the 30-day rotation. It was dropped. No rule can do better: if a partition leaves the router only its standard peers,
every node receives the same messages as after its crash, so the switch happens in both cases or in neither.
