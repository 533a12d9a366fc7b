# The audit misses the revocation of a CA without its lease

A starved soak (seed 61002) showed it in two labs, as violations of P3 and P2: views lacked a key up to 2.7 s before its CA logged the revocation.

**Cause.** A restarted CA revokes an emergency's keys at the drain's deadline even without its lease, and logs nothing until it has recovered.

**Fix.** If a crashed CA logs a key's recovery only after that deadline, the key's revocation counts from the deadline, but not from before the CA's own wait for the lease.

**Test.** `TestRestartedCARevokesAnOverdueKeyBeforeItLogsThat`.
