# Bug 65: the end of a border's fallback dropped routes at a cut-off iBGP peer

A model tester found it. With link latency, that peer's customer lost up to 1,000 of 1,000 prefixes for 100 ms.

**Cause.** The healed border's routes were pending at the peer, without predecessors, when the other border withdrew its own.

**Fix.** The stand-in of [bug 63](full-mesh-loses-routes-when-signing-resumes.md), which has the options and the cost, outlasts the peer's refresh timeout by 1 s.

**Test.** `TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce`.
