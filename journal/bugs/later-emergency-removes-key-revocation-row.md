# A later emergency removed the rows of key revocations

Bug 286. A model tester found it: an emergency rollover with `--suspected-at` removed the router's `key revoke` rows since that time.

Cause: the report took every revocation since the suspicion for a part of the rollover.

Fix: a part must not precede the request, unless it was recorded after the request with the same suspicion.

Test: `TestEarlierSuspicionOfARolloverHidesOnlyItsOwnRevocations`. Cost: none.
