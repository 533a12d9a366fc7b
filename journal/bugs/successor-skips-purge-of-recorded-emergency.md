# A successor ended an emergency without its purge

The simulator's seed 926681540 failed P4, although the key was revoked after 12 s: the CAs' event logs had the start of a quarantine and no end.

**Cause.** The request and the revocation had reached the ledger, but the CA's record had not. The successor found nothing left to revoke, and appended `emergency_finished`
without any rollover. So it wrote no `rollover_finished`, and the key report counted the emergency as ended before any router had confirmed the revocation.

**Fix.** Once the revocation is published, the successor queues that emergency in the phase `revoke`. It then purges and ends like any other.
An emergency that only the ledger has also no longer waits for the purge of an earlier one, which a stopped router holds for two cycles.

**Tests.** `TestSuccessorFinishesAnEmergencyThatOnlyTheLedgerHas` and `TestEmergencyInTheLedgerDoesNotWaitForAnEarlierOnesPurge`.

**Left.** An emergency of a router that the successor does not know at all still ends in the ledger alone.
