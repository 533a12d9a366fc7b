# An exported blackhole route lacked NEXT_HOP

Bug 180, found by a model tester.

**Symptom.** `route import` refused the router's own dump of an IPv4 blackhole route. An IPv6 one had the next hop `::`.

**Cause.** The import policy clears the next hop of a blackhole route, and the export wrote the attributes after policy.

**Fix.** The export writes the received next hop of such a route.

**Test.** `TestExportedBlackholeRouteCanBeImported`.

**Cost.** None.
