# Bug 66: the fallback loses routes to a policy that tags unsigned ones

A model tester found it. Beside a cut-off router, a scheduled rollover withdrew 100 of 100 routes, which stayed away.

**Cause.** The stage gate skipped cut-off routers unless a rule rejected `path_state` directly. But a downgrade can change any selection or policy.

**The bug is open.** The attempt below is the commit "Hold a scheduled switch for cut-off routers that carry routes", with its manual in the
next one. The commit "Revert the wait for cut-off routers" removes both. The scripts of bugs 66 and 67 passed with it, but:

- two of the three cases of its scenario timed out, probably because they expect `valid` at a router that shows `stale`, so the release
  after a router's death was only unit-tested;
- its changes to the black-box cases and a mutant were not run, and no tester had checked it;
- it prevents the set-up of the scripts of bugs 42 and 63 to 65, which need replacements;
- a member's false report could hold every other member's rotation until a day before the certificates expire.

**Attempt.** A scheduled switch waits for every router that lacks the key and has a BGPsec session. Routers name themselves in their OPEN and report their peers,
so the leader can tell a silent router that runs from a dead one.

| Option | Result |
|---|---|
| Detect more policies | Rejected: a tag can be rejected in another network, and bug 67 needs no rule on signedness. |
| Rank fallback routes as signed | Rejected: any peer could claim that, and policies still see them unsigned. |
| Wait for every silent router | Rejected: one dead router stops all rotation. |
| Wait 144 cycles for it | Rejected: the routes are lost a day later. |
| Ask the router's CA whether it runs | Rejected: the partition can cut off that CA too. |
| Report peers by BGP identifier | Rejected: a new leader does not know a silent router's identifier. |
| Report peers by a hash of their enrolled name | Chosen: it needs no stored state. |

**What remains.** The wait ends 144 cycles before the old certificate expires, which would make its routes unsigned everywhere. A silent router with no reporting
BGPsec peer cannot be told from a dead one, and is awaited for 144 cycles. A peer that does not re-sign still ends in the fallback of a stalled drain.

**Its tests.** `TestScheduledSwitchWaitsForACutOffRouterUntilItHealsOrDies`, `TestStageGateWaitsBeyondTheOverrideForARouterThatCarriesRoutes` and `internal/report/liveness_test.go`.
Tests that reached the fallback by a second scheduled rollover now do so by an emergency, and their route watchers still permit no loss.

**Its cost.** A cut-off router, or a member that falsely reports one, can delay others' keys beyond 30 days; `gate_held` names it. The OPEN has one more capability
instance, and reports and gate queries have new optional fields.
