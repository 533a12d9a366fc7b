# Above the quota of retained ROAs, `end-origins` withdrew nothing

Bug 156, found by a model tester.

**How it showed.** One revoked member's copies did not fit. Ending another member's origins then had no effect.

**Cause.** The trust anchor refused the whole set, with its removals and with the copies of other members that would fit.

**Fix.** Above the quota it publishes every removal, and each member's additions if they fit, in order of ASN. The alarm stays.

**Options.** Publishing a part of one member's copies could make its other prefixes origin-invalid.

**Test.** `TestCopiesAboveTheQuotaBlockNeitherRemovalsNorOtherMembers`.

**Cost.** None.
