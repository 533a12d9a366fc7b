# Bug 313: a kernel route with a changed MTU was not repaired

A model tester found it. After `ip route change ... proto 201 mtu 600`, the route kept that MTU, with a gateway as well as with a nexthop group.

**Cause.** The comparison with the kernel's table covered only the protocol, type and next hop.

**Fix.** A route with metrics or a preferred source differs too, since the router writes neither. That alone did not repair a route with a nexthop
group, because Linux reuses the group's existing route entry with its metrics. Such a group is therefore replaced.

**Test.** `TestRouteWithForeignOptionsDiffersUntilItIsWrittenAgain` and `TestNexthopGroupIsReplacedIfOneOfItsRoutesHasForeignOptions`.

**Cost and limits.** A program that sets such options on the router's routes now has them removed. An encapsulation or a realm is still not compared.
