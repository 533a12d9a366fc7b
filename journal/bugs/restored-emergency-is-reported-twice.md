# A restored emergency had two rows

Bug 194. A model tester found it.

Revocations that a returning replica restored were dated at its return, so `key report` had a second row after the emergency's end.

Cause: the replica restores points before entries, and the repository derived each revocation from the point at the present time. A key keeps the
time of its first revocation. The other order would refuse the certificates of revoked keys.

Fix: a derived revocation takes its time from the earlier epoch's ledger, and that of a member also its actor and reason. The withdrawal keeps the
present time, because the key was in the views again until then.

Tests: `TestRestoredPointKeepsItsRevocations`, `TestRestoredMemberRevocationKeepsItsTimeAndActor`. Cost: none.
