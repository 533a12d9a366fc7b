# An ended session hid a table's progress

A model tester ended one session of a restarted router while another peer's table kept growing. End-of-RIB preceded 79 of that table's 250 routes.

**Cause.** Progress was a new maximum of the sum over all sessions.

**Fix.** The router sums each peer's own maximum.

**Tests.** `TestEndedSessionHidesNoGrowthOfAnotherTable`, and the script of this name.
