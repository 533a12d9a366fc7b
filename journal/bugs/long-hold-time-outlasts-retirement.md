# Open bug: a long hold time outlasts a retirement

A model review found it, and a model tester again as `legacy-router-outlasts-retired-key`. A router advertises a retired route to its legacy peers for 1.5 cycles. If it hangs just before that ends, they keep the route for
the hold time and up to 1.5 restart times more. The configuration allows two cycles for that sum, and P4 leaves only half of one.
At a cycle and a hold time of 10 s, [the script](../../knownissues/scripts/long-hold-time-outlasts-retirement) measured 2.3 cycles, and 1.5 without the hang.

| Option | Why it is not built |
|---|---|
| Cap the sum at half a cycle | The default timers need 270 s, so every cycle below 9 minutes would need shorter ones, and a lab's cycle timers below BGP's minimum of 3 s. |
| Shorten the period of a router with such timers | A router that still prefers the route hides its alternative from a neighbour whose period has ended ([bug 72](skipped-router-drops-routes-on-return.md)). |
| Withdraw the route earlier from legacy peers alone | It is sound, but needs a second period and an export rule, and trades P2 for P4 at those peers without any hang. |
