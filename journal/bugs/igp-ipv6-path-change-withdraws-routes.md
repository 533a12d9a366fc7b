# Bug 365: a path change in an IPv6 IGP withdrew routes

A model tester found it with FRR; 8d20c4c shows it too. Two of 40 changes withdrew all 2,000 routes through the next hop, and announced them again.

**Cause.** FRR changes an IPv6 route by a deletion and an addition, and the tracker could resolve in between.

**Fix.** The copy of the kernel's routes keeps a prefix's last IPv6 route for 0.2 s after its deletion. A first fix kept the next hop's gateway
instead, and left [bug 377](igp-change-withdraws-recursive-routes.md).

**Test.** `TestNextHopStaysResolvableWhileItsKernelRouteIsReplaced`. With the first fix, the tester's script had no withdrawal in 3,000 changes.
On cores that other tests overloaded it had one in 307; the gap was not measured.

**Cost.** When an IGP removes an IPv6 route for good, its BGP routes go 0.2 to 0.45 s later. A longer gap counts as a removal.
