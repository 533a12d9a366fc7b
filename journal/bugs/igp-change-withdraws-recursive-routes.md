# Bug 377: an IGP path change still withdrew recursively resolved routes

A model tester found this remainder of bug 365. Where a shorter BGP route covered the next hop, traffic moved to that route's link instead.

**Cause.** The tracker delayed only the loss of the next hop itself. Other resolutions saw the gap between FRR's deletion and addition.

**Fix.** The delay moved into the copy of the kernel's routes, which every resolution reads, and applies to IPv6 only.

**Test.** `TestNextHopStaysResolvableWhileItsKernelRouteIsReplaced`. **Cost.** As for [bug 365](igp-ipv6-path-change-withdraws-routes.md).
