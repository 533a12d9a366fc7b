# A held drain left another vendor's router no time

Found by a model tester. The key was revoked 0.3 s after late re-signs had left the last reporting router, and 100 of 100 routes were withdrawn behind the next one.

**Cause.** The fixed wait counted from the switch.

**Fix.** It counts from when the reporting routers have drained.

**Test.** `TestFixedWaitOfADrainCountsFromTheLastReportedRoute`.

**Cost.** In an island of unknown extent, a drain lasts two cycles longer than its slowest reporting router. A restart of the CA restarts the wait.
