# A fallback that ends during its table transfer waits for the restart time

`partitioned-caches` failed on one schedule of virtual time. A router began a fallback 13 ms before its cache returned. It kept that session unsigned
for another `restart_time`, and the audit found no fault that close to the second restart.

**Cause.** After restarting a session, the router waits for both tables before it restarts the next. That wait used the status's test for a synchronized peer,
which also requires that the session needs no renegotiation. If the offer had changed again meanwhile, the wait could only time out, and it held the router's other sessions too.

**Fix.** The wait ends with the tables. The audit is unchanged.

**Test.** `TestFallbackThatEndsDuringItsTableTransferDoesNotWaitForTheRestartTime` fails without the fix, and passed 40 runs on two cores.

**Cost.** None. Each restart still needs a change of the offer and two complete tables.
