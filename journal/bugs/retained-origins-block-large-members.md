# Retained origins stopped the new ROAs of large members

Bug 455, a regression of 441. A model tester found it: with 2,960,000 payloads published and 60,000 of them copied by the trust anchor,
another large member could not add a ROA.

Cause: the copies were admitted from the reserve, but counted towards the limit for large members.

Fix: they count only towards the total, for payloads, bytes and uploads.

Test: `TestRetainedOriginsCountOnlyTowardsTheTotalQuota`. Cost: large members can take the capacity that a revoked member has left,
so its copies can also reduce the reserve of small members until its origins are ended.
