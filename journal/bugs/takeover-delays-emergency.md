# After a takeover, an emergency waited three call timeouts for an unreachable router

Found by the simulator. At a 30 s cycle the revocation came after the deadline of 18 s.

**Cause.** A new CA waits for the result of its first call. That tried the configured and then the enrolled address, for 10 s each.
The emergency's 5 s of retries began only then, and ended with a third timeout.

**Fix.** The two addresses share one timeout, and the wait for the first call counts towards the retries.

**Test.** `knownissues/scripts/takeover-delays-emergency`.
