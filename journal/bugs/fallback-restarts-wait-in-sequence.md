# Bug 409: the fallback's session restarts waited in sequence

A model tester found it in the fix of bug 388. Each further peer waited half of `restart_time`, which prolonged the loss of bug 200.

**Cause.** Each restart counted as progress, so the wait for a silent peer's table began again.

**Fix.** After one timeout, no restart waits for other tables.

**Test.** `TestSessionRestartsForTheFallbackOnceTheWaitForOtherTablesTimesOut`, and the tester's script.

**Cost.** None. A Pathseal neighbour that restarted too ends its own wait at the same moment, so its peers still have the brief loss of bug 200.
