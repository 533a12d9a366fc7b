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
the path. See [the script](../../knownissues/scripts/legacy-hop-hides-revoked-route). The same holds for a neighbour of an earlier release.

**Attempt.** A prototype sent the attribute of the second attempt at [bug 259](second-stale-router-hides-revoked-route.md) to legacy peers too, and rejected an arriving route that listed a revoked key.
The script passed. It was not kept: a cache outage without any revocation made the legacy router announce all 50 routes again. In production, every cut-off router would
flood its signed table through other vendors' routers and out of the federation, with a type code that is reserved for development. That is not tested against those routers,
and any of them may remove the attribute. A usable fix needs an assigned type code first.

**Narrowed by the relay.** One Pathseal neighbour with a path to a cache suffices, also one without BGPsec
([script](../../knownissues/scripts/non-signing-neighbour-hides-revoked-route)). What is left needs a router without caches whose other neighbours are all another vendor's or cut off.

**Why no fix exists there.** Take two histories that differ only in whether the key is revoked after the cut. No standard message carries a revocation to the cut-off
router, so it sends the same UPDATEs in both, and the legacy hop removes their keys. The reachable router therefore uses the routes in both histories or in neither:
the first breaks P4 in one, and the second P5 in the other.

**The limit of that argument.** It needs a hop that removes the keys. RFC 4271 has a router pass on an unknown optional transitive attribute, so
[path keys](../path-keys.md) in such an attribute would cross most legacy routers, as the attempt showed. The argument covers a router that filters attributes, which its operator may do.
For the others a fix exists, and is not built: it needs an assigned type code, and makes every re-sign at a stale router a route change outside the federation.
