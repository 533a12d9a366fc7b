# Bug 446: a `throw` route did not hide a route with a nexthop object

A model tester found this unreleased regression of bug 436's fix. A route was selected and installed although the kernel could not reach its next hop.

**Cause.** `expandObjects` did not copy the route's table to the paths of its object.

**Fix.** It copies the table.

**Test.** `TestThrowRouteHidesAShorterRouteWithANexthopObject`, and the tester's script.

**Cost.** None.
