# Bug 40: an imported route with an empty path became valid

A model tester found it. An iBGP peer of the importer showed the route as `valid`, and signed another network's prefix as its own.

**Cause.** Over iBGP an empty path means an own prefix unless it has the unsigned-origin community, and only reflected routes got that.

**Fix.** Every unsigned route with an empty path gets it. If the route is for customers only, it also gets OTC towards iBGP peers of any implementation.
Dropping such entries from a dump would lose routes. Another vendor's BGPsec router does not know the community, so it gets the route with NO_EXPORT,
also through a Pathseal reflector. Whether it signs is not visible on the iBGP session, so that applies to all such peers. Default routes are exempt.

**Test.** `TestEmptyPathOfAnotherOriginIsNoOwnPrefixOverIBGP` and `TestOnlyAnImportedEmptyPathIsReflectedWithNoExport`.

**Cost.** One more attribute on those routes. The customers of other vendors' routers do not get them.
