# A long restart time outlasted the island

A model tester set `restart_time = "5m"` and reset a session. After 210 s a rollover ended as `complete`, and a router behind a standard cache lost the 20 routes that it retained.

**Cause.** An ended session linked its routers for the sum of the default timers, whatever the router's own were.

**Fix.** It links them for the router's hold time plus its restart time, if that is longer. The router reports that duration, which the leader uses for the sessions that a restart makes it forget.

**Cost.** None with the default timers.

**Test.** `TestSessionLingersForTheConfiguredTimers`, `TestForgottenSessionLingersForTheRoutersOwnTimers`.
