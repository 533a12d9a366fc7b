# Bug 41: `default_originate` over iBGP was valid and leaked

A model tester found it. The peer showed both default routes as `valid` and sent them to its provider.

**Cause.** They had the attributes of own prefixes.

**Fix.** They are unsigned and for customers only, so they get the marks of [bug 40](imported-route-becomes-valid.md). NO_EXPORT would also keep them
from the peer's customers.

**Test.** `TestEmptyPathOfAnotherOriginIsNoOwnPrefixOverIBGP`.

**Cost.** Over iBGP the routes carry OTC.
