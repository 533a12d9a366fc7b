# Bug 385: a replaced route resolved its replacement

A model tester found it in the fix of bug 366. A route whose new next hop only its own prefix covered was advertised once, and then withdrawn.

**Cause.** The next hop was resolved when its path was stored, before the table knew which prefixes that path would replace.

**Fix.** The tracker records the prefixes that each resolution has read. If a route to one of them changes to that next hop, the next hop is resolved again
between the replacement and the selection. Other prefixes with that next hop follow at the next resolution, as after any change to a covering route.

**Test.** `TestReplacedRouteDoesNotResolveItsReplacement`, and the tester's script.

**Cost.** With `kernel_table`, one map lookup for each route that changes its next hop.
