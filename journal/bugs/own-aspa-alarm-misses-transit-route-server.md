# No alarm for an ASPA without a transit route server

A model tester found it. `own_aspa_incomplete` ignored a peer with `role = "provider"` and `route_server = true`.

**Cause.** The check skipped every route server. One that only serves routes has the role `peer`.

**Fix.** The role alone decides.

**Test.** `TestOwnASPAThatOmitsATransitRouteServerRaisesAnAlarm` fails without the fix.

**Cost.** None.
