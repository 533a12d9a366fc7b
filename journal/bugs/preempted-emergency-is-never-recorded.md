# Pre-empted emergencies never reached the ledger

Bug 174. A model tester found it.

Of more than 16 pre-empted emergencies during a repository outage, the earliest never reach the ledger.

Cause: a router's state kept its last 16 finished rollovers, whether or not the ledger had them, and the entries are derived from that state.

Fix: an emergency does not count against that limit until the ledger has its request. Up to 1,024 per router are kept, because the ledger's
quota can refuse them for days. The member record keeps its limit.

Test: `TestPreemptedEmergenciesStayUntilTheLedgerHasThem`. Cost: a larger state file during such an outage. No format changes.
