# An election forgot the session of two reinstalled routers

A model tester restarted two adjacent routers with empty data directories, blocked their BGP connections and killed the leader. An emergency's drain ended as `complete` while a router behind them retained 20 routes.
In `forgotten-session-loses-routes-in-scheduled-rollover`, a scheduled rollover lost the routes of a router behind a standard cache in the same way.

**Cause.** Only the two ends and the former leader had known of the session.

**Fix.** A router that starts without the record of its sessions says so for as long as its [sessions are pending](first-key-skips-stage-gate.md). A forgotten session can only be between two such routers, so the leader links them all.

**Cost.** Two islands count as one while each has a new or reinstalled router that lacks a session, for at most 3.5 minutes with the default timers.

**Test.** `TestReinstalledRoutersMayHaveHadASessionWithEachOther`.
