# A restart without the key store blocked an emergency

Found by a model tester. The emergency stayed queued without a deadline, with a healthy repository.

**Cause.** No rollover starts without the lease, which needs a signature of the CA's key after each start.

**Fix.** An emergency that has waited half a cycle for the lease, for any cause, has the replicas record the revocation of the keys that it is known to cover. A quarantine does so at once.
Storing the lease's proof was rejected: a copy of the data directory would then get the lease without the key, and it would not help without a leader.

**Test.** `TestEmergencyRevokesWithinItsLimitWithoutALease`.

**Cost.** That emergency has no switch, so the router continues unsigned until the CA has its lease.
