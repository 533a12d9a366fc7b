# Bug 365: a path change in an IPv6 IGP withdrew routes

A model tester found it with FRR; 8d20c4c shows it too. Two of 40 changes withdrew all 2,000 routes through the next hop, and announced them again.

**Cause.** FRR changes an IPv6 route by a deletion and an addition, and the tracker could resolve in between.

**Fix.** A next hop that loses its kernel route keeps its gateway for 0.2 s, while that gateway's link is up.

**Test.** `TestNextHopStaysResolvableWhileItsKernelRouteIsReplaced`. The tester's script had no withdrawal in 3,000 changes.
On cores that other tests overloaded it had one in 307; the gap was not measured.

**Cost.** When an IGP removes a route for good, its BGP routes go 0.2 to 0.45 s later. A longer gap counts as a removal.
