# The audit counted the timer of a best external route as delivery time

Bug 334. `TestBenchmarkMeasuresAStormWithAKilledRouter` found it on overloaded cores, with P2 violations "route from r15 changed (unsigned to absent)".
It repeated in three of three runs of that benchmark: two on a single core, and one with r16 paused three times for 4 s.

**Cause.** A border advertises its best external route over iBGP for 4 to 8 s after a best-route change, and then withdraws it. The audit required
that withdrawal to arrive within the settle time of the change, 10 s. That left it 2 s, where every other UPDATE has 10 s. In the eight
violations that were traced, the UPDATE arrived 10.1 to 11.1 s after the change, and the receiver's best route did not change.

**Fix.** For such a route, the settle time counts from the latest expiry of the timer. The router and the audit share `Cycle.ExternalRouteTime`.
The additional time exempts only the route's own record: a best-route change or a loss that follows from it is still a violation.

**Test.** `TestSettleTimeOfBestExternalRouteStartsAtItsExpiry`.

**Cost.** The logs do not distinguish a best external route from another unsigned iBGP route. A change of an unselected one is
attributed to the peer's last change of that prefix for up to 8 s longer.
