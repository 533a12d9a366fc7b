# The ledger quota held an emergency

Bug 138. A model tester found it.

Just above the ledger quota, an emergency can stay in `publish` without a deadline.

Cause: the repository granted the reserve only to a publication that also withdrew a key, which an emergency does last. The
emergency had no deadline for a standby whose publication was refused.

Fix: a publication may use the reserve while the ledger has an open emergency of the member, and the router and activation of a published key
are never refused. If the repository still refuses the key 0.1 cycle after the start, the emergency revokes without a switch. A deadline
alone would have left the router unsigned although the reserve was free.

Tests: `TestEmergencyCanPublishAndActivateAKeyFromTheReserve`, `TestEmergencyRevokesAlthoughTheRepositoryRefusesItsNewKey`.
Cost: above the quota, each publication of a key scans the emergencies. No format changes.
