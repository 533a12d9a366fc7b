# A restarted router withheld the replacements of revoked routes

A model tester found it. A router restarted while one of its peers was down, and `key revoke` named its key. Another peer lost all its routes for 108 s.
The fix of [joint-restart-withdraws-retained-routes](joint-restart-withdraws-retained-routes.md) had caused it.

**Cause.** The table for a retaining peer was released early by any drain, and by nothing else. A revocation need not have a drain, and an unrelated scheduled drain brought the loss in a joint restart back.

**Fix.** The retaining peer sends a ROUTE-REFRESH when a retained route becomes invalid, which releases its session. An emergency, or a change of the router's own key, releases all. A scheduled drain waits.

**Test.** `TestRouteRefreshReleasesTheTableForARetainingPeer`, `TestRouterAsksForTheTableWhenARetainedRouteBecomesInvalid` and `TestOnlyAnEmergencyDrainReleasesTheTableForARetainingPeer` fail without the fix.

**Cost.** A scheduled drain can wait for `restart_time`. A joint restart during an emergency can still replace a retained route with a provisional one.
