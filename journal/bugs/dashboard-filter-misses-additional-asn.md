# Bug 400: the dashboard's filter missed a router of an additional ASN

A model tester found this remainder of [bug 373](dashboard-misplaces-router-of-additional-asn.md): a click on its network gave "no match".

**Cause.** The filter, the Network column and the count of networks used the ASN of the TLS identity.

**Fix.** They use the router's own while it is reachable, at no cost. The member's ASN still matches the filter.

**Test.** `TestBrowserShowsFullFederation`, and the tester's script.
