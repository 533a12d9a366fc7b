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

**Why no fix exists there.** Take two histories in which the same key is revoked after the cut. That key has signed the routes in one, and another key of its network in the other.
No standard message carries a revocation to the cut-off router, so it cannot withdraw only the former. If the legacy hop removes whatever could name the keys, the reachable router has the same
view and UPDATEs in both. It therefore uses the routes in both histories or in neither: the first breaks P4 in one, and the second P5 in the other.

**Fixed where the hop passes on large communities.** [Key communities](../key-communities.md) name the keys across it. The original script is now a regression test,
and [another](../../knownissues/scripts/bird-and-frr-hide-revoked-route) uses BIRD and FRR in both signature formats. Two parts are left.

**A hop that removes them** ([script](../../knownissues/scripts/filtering-legacy-hop-hides-revoked-route)). The argument above is a proof only for a hop that removes every optional attribute,
which RFC 4271 lets its policy do. The script's hops remove only large communities, so standard or extended ones, or an unknown attribute, could cross them. None is built: a second kind of community would
double their number for a hop that may remove it too, and the attribute code for development has reset other vendors' sessions. A route that is too large for key communities has the same gap.

**A scheduled revocation** ([script](../../knownissues/scripts/legacy-hop-hides-retired-route)). The reachable router is outside the signer's island, so it must delay no gate. Its evidence could not
be used anyway, since any router on the path can add a community. The cut-off router cannot report. So the CA revokes the key at the same time however late the re-signs
reach the cut-off router. Two cycles later, P4 has the reachable router drop the routes, and P2 has it keep them. It keeps them: they are shown as unsigned, and their key is not suspect.
An emergency on the key's router removes them.
That is a proof only given its first two sentences, which are a choice of the design. A router that let such routes hold the drain would keep both promises until the certificate expires,
at the price that any network on the Internet could hold any rollover.
