# Bug 370: a route dump during a failover lost IGP routes

A model tester found it; 8d20c4c shows it too. After a provider's link flapped, 3 to 6 of 20 unrelated IPv6 next hops stayed unresolvable.

**Cause.** The monitor replaced its copy by a dump, which omits unchanged IPv6 routes while the router writes its own. No event restores those.

**Fix.** A dump that lacks a known IPv6 path is followed by another, during which the router writes nothing, and the copy gets the routes of both.
After lost events the first dump blocks writes too.

**Test.** `TestReloadKeepsIPv6RoutesWhileTheRouterWrites`, and the tester's script.

**Cost.** Such a reload takes twice as long, and delays kernel writes by a dump. Nexthop groups still fail over at once.
By the code, another program's changes could make both dumps omit one route; that was not tried.
