# A repository outage dropped the routes of a new key

A model tester stopped the repository before rpki-client had fetched a key that was in use. A router behind StayRTR and a legacy hop then marked 20 of 20 routes invalid for the rest of the outage.

**Cause.** Behind a standard cache, a key community counted as revoked if the view lacked the key and had others of its network. Such a cache hides its age.

**Fix.** It counts as revoked only if the router has seen the cache withdraw that key. The router saves those withdrawals for 90 days.

**Cost.** A router that has only standard caches and never held a revoked key accepts a route that names it in a community.

**Test.** `TestAbbreviationIsRevokedOnlyByAnUnscheduledRecord`, which had asserted the earlier rule.
