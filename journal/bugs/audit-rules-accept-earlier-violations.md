# Four changed rules of the audit accept earlier violations

A model review found them with constructed logs, which the audit had rejected before the changes to its rules for emergencies and orders.

| Accepted | Cause | Fix | Test |
|---|---|---|---|
| The loss of a key long before its own emergency | A [revocation without the lease](audit-misses-revocation-without-lease.md) was assumed for every recovered key that any emergency ever revoked. | It excludes the rollover's new key, and keys that were revoked after its end. | `TestOverdueRevocationCoversOnlyTheKeysThatItsEmergencyRevokes` |
| A loss in an order after a partition between a router and its CA | Orders shared an emergency's list of faults. An order waits for its deadline, and the router stops signing before that. | That fault does not count in an order. | `TestOrderExemptsNoLossAfterAPartitionFromTheCA` |
| A loss after a complete drain, without a fault | A later `key revoke`, or an order that did not count as the only cause, left the drain without a start, which meant a revocation without a drain. | A complete drain always has a start. | `TestCompleteDrainExemptsNoLossWhateverElseNamesItsKey` |
| An order that leaves a key which was requested before it and acknowledged after it | [Newer keys](audit-rejects-order-that-only-drains.md) were told by their acknowledgement. | They are told by their request. | `TestFinishedOrderHasRevokedExactlyTheKeysThatPrecedeIt` |
