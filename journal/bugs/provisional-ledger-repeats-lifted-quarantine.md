# Before the ledger started, a takeover repeated a lifted quarantine

Bug 162. A model tester found it.

While a replica runs v0.2.0, a takeover repeats a lifted quarantine and revokes the router's key.

Cause: until the ledger starts, a CA appends to a state in its memory. That state outlived the lease and never had the other CA's decisions, but
overrode the member record at the next takeover.

Fix: at each change of the lease, that state loses its quarantines, decommissionings and freezes, and the mark of its import. The CA derives them
from the member record again, as it does after a restart. Irreversible entries stay. The whole state does not fit the record, since it has the imported history.

Test: `TestProvisionalDecisionThatAnotherCACanUndoEndsWithTheLease`. Cost: the ledger lacks a decision that was made and undone before a takeover
and before its start, and one that is still in effect may have the actor `recovery`.
