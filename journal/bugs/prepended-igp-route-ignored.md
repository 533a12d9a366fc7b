# Bug 267: a next hop resolved through the wrong one of two routes with one metric

A model tester found it with `ip route prepend`. BGP routes kept the old gateway.

**Cause.** The copy of the kernel's routes appended every new route, and a replacement removed all routes of its metric.

**Fix.** Once a prefix has had two routes with one table and metric, any new route for it but an appended one makes the monitor read the routes again.

**Test.** `TestTiedRoutesResolveInTheKernelsOrder`.

**Cost.** One dump of the kernel's routes for each [burst](tied-routes-delay-failover.md) of such changes.
