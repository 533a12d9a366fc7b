# A recovery forgot a lifted quarantine

Bug 5. A model tester found it.

After a recovery, a takeover brings back a lifted quarantine and revokes the router's keys.

A replica that returned after `repo recover --without` with only the quarantine did the same, without a takeover (bug 189).

Cause: a CA restored neither a lost decision nor its lost reversal. Nothing then showed the holder of an older copy that the decision had ended.

Fix: both are restored, in their first order. A reversal needs a basis from after its decision, so each takes another request. A copy restores
nothing about a router or schedule up to the last decision that the new epoch has, and nothing at all if that decision is unknown to the copy.
Ordering by time was rejected, because a quarantine has the CA's time and its lifting the repository's. A new field for the first position
would have needed a new format.

Tests: `TestCopiesOfAnyAgeRestoreEachDecisionOnceAndInOrder`, a seeded property test, and `TestOutdatedCopyRepeatsNoLiftedQuarantine`.
Cost: one more append and read for each lost reversal. No format changes.
