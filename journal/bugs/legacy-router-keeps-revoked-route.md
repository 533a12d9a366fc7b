# Bug 35: a legacy router keeps a revoked route

A model tester found it. With a cycle of 5 s and the default timers, a legacy router kept a hung neighbour's revoked route for 17.9 cycles.

**Cause.** The default hold time of 90 s and restart time of 2 minutes did not shrink with the cycle, and the caps do not go below 90 s.

**Fix.** The defaults of a signing router follow the cycle, so that the hold time and 1.5 restart times fit in two cycles from a cycle of 3 s.
BGP has no hold time below 3 s.

**Test.** `TestDefaultTimersOfASigningRouterEndARetentionWithinTwoCycles`.

**Cost.** Below a cycle of 135 s, sessions with the default timers tolerate shorter pauses and restarts. Nothing changes at the default cycle.

**What remained.** A configured timer was still capped as before: [the script](../../knownissues/scripts/configured-timers-keep-revoked-route). Capping it at the cycle
was rejected. Labs run cycles of seconds with hold times of up to 90 s, because many routers share a machine, and would lose their sessions.

**A failed attempt.** With `hold_time` capped at the cycle and `restart_time` at its default, the script's route went after 1.0 cycles. The router's tests
passed, as did five scenario tests and, earlier, `router-killed` and `router-paused`. But the cap loses routes without any revocation: with a cycle of 5 s
and both timers at 10 s, a router that was down for 5 s lost its route for 2.1 s, and none without the cap (one run each). So it was not adopted.

The two requirements exclude each other. A legacy router cannot tell whether its silent neighbour would have withdrawn a route, so it either
keeps all routes for the configured time, or drops all within two cycles.

**Fixed by refusing such a configuration.** Since no behaviour meets both, a signing router refuses timers whose sum exceeds two cycles, and so any cycle below 3 s.
The caps had not sufficed from 135 s either, as the manual said, but only from 180 s: at 150 s they allowed 150 s and 1.5 times 120 s.
`TestSigningRouterAcceptsNoTimersThatRetainRoutesBeyondTwoCycles` checks both.

A lab compresses the cycle, but not the time that a starved process needs for a KEEPALIVE, so it sets `allow_long_timers` and keeps its timers. Capping only the sessions with
legacy peers would give those a hold time of 3 s in most labs. The cost is an upgrade step for an existing lab with a short cycle.
