# Key communities

## Problem

[Path keys](path-keys.md) ended at a legacy router, so a reachable router behind it used the revoked routes of a router with neither caches nor a relay
([bug 42](bugs/cut-off-peer-supplies-revoked-route-unsigned.md)).

## Choice

On a session without path keys, each key travels as one large community: a fixed private-use ASN, the key's ASN and 32 bits of its SKI. The UPDATE parser turns them into
path keys whose SKIs end in zeros. So the table, the revalidation and `route show` are those of path keys, and such an ID equals no real key in a drain's counts.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The container | Large communities (RFC 8092) | An optional transitive attribute has no assigned code. The one for development, 255, was parsed by FRR as its VNC attribute: in January 2019 one made it close a session with NOTIFICATION 3/9 ([FRR issue 3656](https://github.com/FRRouting/frr/issues/3656)). A cache outage must not do that to the Internet. |
| The key's name | The ASN and 32 bits | The whole ID takes three communities for each hop. With the ASN in it, a member can make a collision only among its own keys, and a listed key takes precedence over a revoked one. |
| A key that the view lacks | Accepted, unless it has a record | It may belong to another RPKI. A standard cache has no records, so there a key is rejected half a cycle after its withdrawal, or, if the router never held it, when its network has others. |
| Drains | Not held | Anyone on a path could then hold any rollover. Now a forged community only invalidates its own route, as a false AS_PATH can. |
| A scheduled revocation | The route stays | No drain has waited for it, so its removal after the retirement would be bug 404 again. |
| The start | At a view's age of 1.5 cycles | At two cycles, P4 would leave no time for the legacy routers' advertisement intervals. |
| The end | With a read of the last half cycle | With the same threshold, a lagging cache would make the table flap with each read. Leaving the communities in place would make a later emergency race with their update. |
| Always sending them | No | Each rollover would be a route change outside the federation. |

## Cost

An outage of over 15 minutes announces the signed routes to legacy peers twice, and once more for each re-sign meanwhile. That starts at most once per cycle.
It has its own lane, which gets one batch in four beside other bulk changes. It goes at the pace of each peer's socket, and one session at a time searches the table. A repository outage does this at every router.
Each hop costs 12 bytes, and routes with different keys no longer share an UPDATE.

A cut-off router names keys to a Pathseal peer only from two cycles on. If that peer is cut off too, its communities follow then, and P4 is late by their propagation.

Pathseal's policies never see these communities, and a router that does not sign passes them on in the same way. The audit looks up the key that an abbreviation names,
and then applies its usual rules.

## Model review

One router with 510,010 packed routes from three origins and one legacy peer went through repository outages, on three shared cores. Each figure is from one run.
So few paths pack better than a real table, whose re-announcement costs as much as a new session's table plus 12 bytes per hop and UPDATE.

| | In the bulk lane | In its own lane |
|---|---|---|
| Start of the outage | 749 UPDATEs, 2.09 MB, 0.10 s of CPU | 754 UPDATEs, 2.09 MB, 0.12 s |
| End of the outage | 749 UPDATEs, 2.08 MB, 0.06 s | 754 UPDATEs, 2.08 MB, 0.07 s |
| Delay of a closed session's 10,000 withdrawals, at a peer that reads 25,000 routes per second | 20.0 s | 1.7 s |
| The same for 10 withdrawals | 19.1 s | 1.3 s |

No run lost a route or a session. The review also changed these:

- **A standard cache's withdrawal rejected a route at once.** No gate waits for a router behind a legacy hop, so a scheduled rollover cost it every route whose community was still on its way
  ([script](../knownissues/scripts/legacy-hop-costs-standard-cache-router-routes)). The whole retirement of 1.5 cycles would break P4 behind a cache that polls.
- **Communities were added up to the message's limit.** The next router's own ASN, or its limit on communities, could then drop the route. They now stop at 64 communities and 2,048 bytes.
  Such a route escapes a revocation behind a legacy hop, as one that its sender announces unsigned does.
- **A policy could name the administrator value,** and would silently never match. That is now a configuration error.

RFC 8092 asks for an ASN as the administrator, and advises only against reserved ones. A private-use one is thus permitted, but is not unique: another user's communities with that value are removed.

These were judged by reasoning, and left:

- A forged community makes a legacy router prefer a route that its Pathseal peer rejects. The peer's ASN in the AS_PATH does the same, and both end with the sender's next UPDATE.
- An outage changes a route's attributes twice for each island on its path. At the usual 500 per change, three islands can reach the old damping threshold of 2,000; that of RFC 7196 is 6,000.
- The communities leave the federation, and tell anyone that a router has no view. No setting withholds them from one peer.
- Each distinct community takes an entry in the table's index of keys, which every new view scans. A route can have 42.
