# A long hold time outlasted a retirement

A model review found it, and a model tester again as `legacy-router-outlasts-retired-key`. A router advertised a retired route to its legacy peers for 1.5 cycles. If it hung just before that ended, they kept the route for
the hold time and up to 1.5 restart times more. The configuration allows two cycles for that sum, and P4 leaves only half of one.
At a cycle and a hold time of 10 s, [the script](../../knownissues/scripts/long-hold-time-outlasts-retirement) measured 2.3 cycles.

**Fix.** Peers that get retired routes unsigned lose them at 1.95 cycles less that sum, if that is before the retirement ends. A re-sign brings them back. The default timers and cycle give exactly 1.5 cycles, and so do a lab's from a cycle of 200 s.
`allow_long_timers` turns this off below a cycle of 3 minutes, where it was an exception of P4 already. The script now removes that setting, and still failed without the fix.

**Cost.** With longer timers, those peers have less time for a late re-sign. Those on eBGP get [an alternative](early-withdrawal-ignores-valid-route.md) meanwhile.

| Other option | Why not |
|---|---|
| Cap the sum at half a cycle | It shortens every graceful restart of such a router, for a route that rarely exists. |
| Shorten the period of a router with such timers | A router that still prefers the route hides its alternative from a neighbour whose period has ended ([bug 72](skipped-router-drops-routes-on-return.md)). |

**Test.** `TestLongTimersWithdrawRetiredRoutesEarlyFromPeersThatHaveThemUnsigned`.
