# Bug 63: an iBGP withdrawal overtook the better route

A model tester found it. When a cut-off router signed again, the third router of a full mesh lost up to 9,145 of 20,000 prefixes for 0.42 s.

**Cause.** A border that selects another's route withdraws its own. Its external route stood in for that withdrawal only if it was unsigned.

**Fix.** Whenever a valid iBGP route is selected, the best
usable route that the peer may be sent stands in, for one to two periods of a refresh timeout plus 1 s. It is sent unsigned, so a cut-off receiver can use it.
Only delaying the withdrawal would keep routes that have gone or are revoked meanwhile. A Pathseal receiver with a longer backlog [is asked first](../one-fallback.md); any other can see a gap, as in plain BGP.

**Test.** `TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce`. The scripts of bugs 63 to 65 passed unchanged.
Since [bug 66](tagged-unsigned-routes-lost-in-rollover.md), their rollovers need `allow_fallback` to reach the fallback.

**Cost.** One more iBGP UPDATE per such change.
