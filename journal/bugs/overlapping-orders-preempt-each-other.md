# Overlapping orders pre-empted each other without end

A model tester gave six orders to a hosted CA whose stage gate was held. It wrote 120 to 230 Raft entries a second until the gate opened.

**Cause.** The history's limit trimmed a pre-empted order that the ledger still had open. It was queued again, and pre-empted the current one.

**Fix.** An order stays until the ledger has its end. **Tests.** The script of this name, and `TestPreemptedOrdersBeyondTheHistoryLimitAreNotRepeated`.
The repository's record keeps its limit, so a successor may queue such an order once more.
