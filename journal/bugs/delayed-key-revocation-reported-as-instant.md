# A delayed key revocation was reported as instant

Bug 295. A model tester found it: after a loss of the quorum, a `key revoke` that had waited for the whole outage had 0 s in `key report`.

Cause: the publication overtook the CA's entry. The repository recorded the cause `unknown`, and the later entry kept that time.

Fix: an emergency that replaces the cause `unknown` keeps its earlier time as the suspicion. This is derived, so it also corrects stored
ledgers. The revocation's own time stays: it decides the notices, on which replicas of different releases must agree.

Test: `TestRevocationThatWasPublishedBeforeItsEntryStartsAtItsRequest`. Cost: such a key shows a suspicion that no operator has stated.
