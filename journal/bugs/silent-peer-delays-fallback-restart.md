# Bug 388: a silent peer delayed the fallback's session restart

A model tester found this remainder of bug 200. Beside a peer that never ended its table, End-of-RIB lacked the fallback's routes.

**Cause.** That session restarted only once all other tables were complete, and not when the wait for them timed out.

**Fix.** It restarts at that timeout too.

**Test.** `TestSessionRestartsForTheFallbackOnceTheWaitForOtherTablesTimesOut`, and the tester's script.

**Cost.** The other peers' End-of-RIB then waits for another half of `restart_time`.
