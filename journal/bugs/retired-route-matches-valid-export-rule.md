# Bug 45: a route under a retired key matched `path_state = "valid"`

A model tester found it. The route was `unsigned`, but export rules treated it as valid.

**Cause.** Rules derived the state from the presence of hops, which such a route keeps.

**Fix.** Exports, policy comparisons and `peer advertised` pass the route's state. Removing the hops was no option, since the route's expiry needs them.
Import rules still see the route as it arrived.

**Test.** `TestRouteUnderRetiredKeyIsUnsignedForExportRules`.

**Cost.** An export rule that rejects unsigned routes withdraws these at the revocation.
