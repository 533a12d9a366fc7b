# A delayed decommissioning overrode the reload that restored the router

Bug 148, found by a model tester.

**How it showed.** While the replicas were paused, one reload removed a router and the next restored it. The router ended up
decommissioned, without a key.

**Cause.** The first reload's entry was in transit. It got a later position than the basis of the second reload, so the CA took it
for a later decision.

**Fix.** A removal's entry has an ID, so its copies take effect once. A reload that lists the router again stores that ID as
cancelled, on disk and in the member record. The CA answers a cancelled removal with `recommissioned`.

**Options.** A basis on the entry does not help: the ledger has no decision to compare it with until the removal has arrived.

**Test.** `TestDelayedRemovalDoesNotOverrideALaterReload`.

**Cost.** `routers.json` and the member record have the optional field `cancelled_removal_ids`, with at most 1,024 IDs. The router
is decommissioned for one round trip to the repository, and can get one more rollover.
