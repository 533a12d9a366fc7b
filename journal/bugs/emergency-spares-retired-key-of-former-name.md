# Bug 231: an emergency spared the retired key of a former name

A model tester found it. After an emergency on a renamed router was done, 20 routes under the retired key of its former name stayed in use for over a cycle.

**Cause.** The ledger ends the retirement of keys by router name, and the CA forgot a former key at its revocation.

**Fix.** An emergency reports as stolen each key of a decommissioned name that the router has held and that was retired in the last two cycles. The CA stores the
last such key, for a router that does not answer. Changing how the ledger applies an emergency was rejected, because replicas of different releases would diverge.

**Tests.** `TestEmergencyEndsTheRetirementOfAFormerKey` and `TestEmergencyOfARenamedRouterHasOneRow`.

**Cost.** One optional field in the CA's state, and a ledger entry for each such key.
