# Bug 42: a cut-off peer supplies a revoked route unsigned (partly fixed)

A model tester found it. A reachable router rejected 50 routes under a revoked key, and used them again once its cut-off neighbour stopped signing.

**Cause.** The neighbour did not know of the revocation, and the unsigned routes hid the key from the router that did.

**Fix.** A router names its revoked keys to each Pathseal peer. While the peer's view is stale, which it is at most two cycles after a revocation that it
missed, it withdraws a route under such a key where it would send it unsigned. A re-sign or a fresh view advertises the route again.

| Option | Result |
|---|---|
| Apply a peer's list to the router's own table | Rejected: any peer could then revoke any key for the others. The list affects only the session that sent it. |
| Apply the list under a fresh view too | Rejected: each emergency would cost a search of the table per session, for nothing. |
| A stale router withdraws all transit routes that it sends unsigned | Rejected: it takes every legacy customer's routes on each cache outage, against P2 and P5. |

**Test.** `TestStaleRouterThatStopsSigningWithdrawsTheRoutesWhoseKeyItsPeerSawRevoked`.

**Cost.** A new feature bit and message: up to 25 KiB at the start of a session, and one record per revocation. A new session's first routes can precede the list.

**What remains.** Across a legacy hop, no message reaches the cut-off router, and the UPDATEs at the reachable one are the same whether or not the key was on
the path. So only the last option could help. See [the script](../knownissues/scripts/legacy-hop-hides-revoked-route). The same holds for a neighbour of an
earlier release, and for a route that the neighbour itself received unsigned.
