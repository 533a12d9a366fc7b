# An address that had moved away still counted as the router's own

Bug 92, found by a model tester.

**Symptom.** After a VRRP address had moved to the partner router, routes with that next hop stayed `filtered`, also after a reload.

**Cause.** A session read the host's addresses once, at its start.

**Fix.** The kernel monitor also subscribes to address events, and 250 ms after an event each session gets the current addresses. Only
the routes whose next hop has become or ceased to be the router's own are evaluated again, so that a failover does not revalidate whole
tables.

**Test.** `TestNextHopIsOwnOnlyWhileTheRouterHasTheAddress` in `interop`.

**Cost.** One address dump per 250 ms while the kernel reports changes, and one scan of each peer's routes when an address changes.
