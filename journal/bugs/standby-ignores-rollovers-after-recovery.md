# After a recovery, a standby trust anchor stored no certificate of a later rollover

Bug 422, a remainder of 363. A model tester found it in the control case for 398: after a recovery, a member's CA key rollover
and a second recovery from a backup before it, the standby took over and withdrew the member.

Cause: a follower showed and saved the earlier epoch until it had restored the lost entries itself, which needs the lease.
So `storeRolledCertificates` saw no later rollover, whose entries the takeover nevertheless restored. A member's standby likewise saved no later entry.

Fix: without the lease, a follower drops an earlier copy once appending its lost entries would change nothing. While a copy still has
something to add, the standby trust anchor selects certificates by the ledger that its takeover would produce.

Tests: `TestStandbyFollowsNewEpochOnceItsLostEntriesAreRestored`, `TestPredictedViewHasLostAndLaterEntries` and
`TestStandbyAnchorKeepsItsASNChangeThroughRolloverInNewEpoch`.
Cost: a standby that alone has lost entries compares the two copies after each read of the ledger. Its file keeps the earlier epoch until its takeover.
