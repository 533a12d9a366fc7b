# A restart postponed an overdue revocation

Found by a model tester who reviewed the fixes of orders and emergencies. Without its key store, each start of the CA restarted the five minutes.

**Cause.** The wait for the lease counted from the start.

**Fix.** It counts from the request, and a start gets 5 s. A CA that returns late and needs longer for its lease revokes without a switch.

**Test.** `TestRestartWithoutALeaseDoesNotPostponeARevocation`.
