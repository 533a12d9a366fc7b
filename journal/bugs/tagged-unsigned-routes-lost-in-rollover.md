# Bug 66: the fallback loses routes to a policy that tags unsigned ones

A model tester found it. Beside a cut-off router, a scheduled rollover withdrew 100 of 100 routes, which stayed away.

**Cause.** The stage gate skipped cut-off routers unless a rule rejected `path_state` directly. But a downgrade can change any selection or policy.

**Fix.** A scheduled switch waits for every router that lacks the key and has a BGPsec session. Routers name themselves in their OPEN and report their peers,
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
| Trust only a router's report of itself | Rejected: a cut-off router cannot report, and a member can as well lie about its own router. |
| Let an emergency be the way past a false report | Rejected: it revokes on a deadline, so it risks more routes. |
| `rollover start --allow-fallback` | Chosen: a scheduled rollover with the earlier gate, which also releases a held one. The status names the router that reported the session. |

A first attempt without the last row was reverted: one member's false report could hold every rotation, and tests reached the fallback only by emergencies.

**Limits.** The wait ends 144 cycles before the old certificate expires, which would make its routes unsigned everywhere. A silent router with no reporting
BGPsec peer cannot be told from a dead one, and is awaited until 144 cycles after the key's publication. Both remain of
[bug 76](overridden-drain-drops-routes.md). A peer that does not re-sign is [bug 226](stalled-drain-drops-tagged-routes.md).

**Tests.** `TestScheduledSwitchWaitsForACutOffRouterUntilItHealsOrDies`, `TestStageGateWaitsBeyondTheOverrideForARouterThatCarriesRoutes`,
`TestAllowFallbackReleasesAHeldRolloverAndNoLaterOne` and `internal/report/liveness_test.go`. Tests of the fallback now pass `--allow-fallback` to the
scheduled rollover that causes it, and assert what they did before.

**Cost.** A cut-off router, or a member that falsely reports one, delays others' keys beyond 30 days until an operator acts; `gate_held` names it. The OPEN has
one more capability instance, and reports, gate queries and rollovers have new optional fields.
