# Bug 35: a legacy router keeps a revoked route (partly fixed)

A model tester found it. With a cycle of 5 s and the default timers, a legacy router kept a hung neighbour's revoked route for 17.9 cycles.

**Cause.** The default hold time of 90 s and restart time of 2 minutes did not shrink with the cycle, and the caps do not go below 90 s.

**Fix.** The defaults of a signing router follow the cycle, so that the hold time and 1.5 restart times fit in two cycles from a cycle of 3 s.
BGP has no hold time below 3 s.

**Test.** `TestDefaultTimersOfASigningRouterEndARetentionWithinTwoCycles`.

**Cost.** Below a cycle of 135 s, sessions with the default timers tolerate shorter pauses and restarts. Nothing changes at the default cycle.

**What remains.** A configured timer is still capped as before: [the script](../knownissues/scripts/configured-timers-keep-revoked-route). Capping it at the cycle
was rejected. Labs run cycles of seconds with hold times of up to 90 s, because many routers share a machine, and would lose their sessions.

**A trial of the cap.** With `hold_time` capped at the cycle and `restart_time` at its default, the scenarios `router-killed` and
`router-paused` passed once. The cap was not adopted: it overrides the 6 s and 30 s minimum hold times of every lab with a short cycle, and
neither the other scenarios nor a large lab ran with it. It remains the fix to try.
