# A deleted link left a multipath route in the copy

Bug 192, found by a model tester.

**Symptom.** After the deletion of a link that carried one hop of an IPv4 multipath route, an iBGP route stayed installed through the
other hop.

**Cause.** Linux then removes the whole route without an event, but the monitor removed only that hop from its copy.

**Fix.** The removal of a link makes the monitor read the routes again, if there has been a multipath route or a nexthop object. A
periodic dump was rejected: with a full table it would delay link events regularly.

**Test.** `TestDeletedLinkRemovesTheWholeMultipathRoute`.

**Cost.** One dump per removed link.
