# Bug 246: a cut-off peer supplies a route under a retired key unsigned

A model tester found it. A reachable router used 50 routes under a retired key again, without limit, once its cut-off neighbour stopped signing.

**Cause.** The list of [bug 42](cut-off-peer-supplies-revoked-route-unsigned.md) left out every key whose revocation was scheduled.

**Fix.** The router also names the retired keys whose routes it no longer retains, the latest first. They fill what the other keys leave of 2,048 records, so they
displace no stolen key. A share beyond that was rejected: the old and the new set together could exceed a peer's limit of 4,096, which ends the session.

**Tests.** `TestStaleRouterThatStopsSigningWithdrawsTheRoutesUnderARetiredKeyAfterItsTimeout` and `TestRetiredKeysDisplaceNoOtherMissingKey`.

**Cost.** Up to 50 KiB at the start of a session, and one record per scheduled rollover, for which a stale peer searches its table.
