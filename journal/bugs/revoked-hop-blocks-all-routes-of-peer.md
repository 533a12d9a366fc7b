# Bug 44: one revoked hop blocks all routes of a peer

A model tester found it. A standard peer signed with its revoked key and relayed one route under another revoked key. Its 100 other routes were unusable, as were all
those of a peer without graceful restart.

**Cause.** The only way to use them was to ask for the whole session unsigned, which would have readmitted that one route.

**Fix.** The router ignores the peer's own signature and judges each route by its earlier hops. [Bug 39](fallback-admits-revoked-route.md) has the options and the cost.

**Test.** `TestStandardPeerWithARevokedKeyIsUnsignedOnlyInRoutesWithValidEarlierHops`.
