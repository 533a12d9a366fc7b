# A restored revocation of unknown cause became an emergency

Bug 216. A model tester found it: a returning replica restored a scheduled rollover by a v0.2.0 CA, and `key report` gained an emergency.

Cause: a CA cannot write the cause `unknown`, so the list of lost entries replaced it with `emergency`, also for a replica.

Fix: such an entry is omitted if the recovered ledger has the key revoked, and a replica otherwise restores it as `unknown`. A CA that restores
it first still records an emergency, so that the key stays revoked.

Test: `TestReplicaRestoresAnUnknownCauseAsUnknown`. Cost: none; routers treat both causes alike.
