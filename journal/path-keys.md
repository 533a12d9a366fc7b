# Path keys

## Problem

Three bugs remained where a router has neither caches nor a relay, and sends signed routes unsigned. Each has the same cause: the only router that knows a route's keys
is the one that cannot know their state. The list of missing keys carried the state to that router, and failed in three ways.

| Bug | Why the list failed |
|---|---|
| [247](bugs/cut-off-peer-supplies-revoked-route-to-new-router.md) | A router without a record of the revocation cannot name the key. |
| [259](bugs/second-stale-router-hides-revoked-route.md) | The list crosses one session, since passing it on would let any peer remove routes elsewhere. |
| [404](bugs/stale-router-withholds-retired-key.md) | No reporting router knew that it used the key, so the drain ended. |

## Choice

The keys travel with the route to a router that knows their state. The table stores them where a signed route has its hops, so the existing counts and scopes
per key serve the drain, the stall detector, the revalidation and the audit's P4 check. A change of only those keys is a re-sign: it runs no selection.
The withholding of routes by a peer's list is deleted, and the list now serves only a signer's own key.

A fresh view that lacks a path key rejects the route at once, without a pending state or a record. The sender's view is over two cycles old, so the key was published before
any view that is still fresh was read. A standard cache must deliver a key within those two cycles, as the stage gate already assumes. A sender with a fresh view names keys
only while the peer names its signing key as revoked, and then the peer's view is the later one.

| Option | Why not |
|---|---|
| v0.3.0's list of all keys of a stale view | Up to 1.6 MB per session, the first table precedes the answer, and it says nothing about which keys are in use. |
| A list of the keys in use, passed on by stale routers | It persists in a loop, and the second router cannot tell which routes it concerns. |
| The attribute, with withholding by the sender (commit dbc4071) | The drain still missed the routes, so it spread bug 404 to more routers. Each change of the attribute was a route change. |
| Path keys under a fresh view too | Every re-signing storm would cross the island's edge. A fresh router withdraws revoked routes itself. |
| The whole signed path in the attribute | Four times the bytes, and verification in both formats for an unsigned route. It would remove the cost below. |

## Cost

Path keys are not signed. A false one removes only the sender's own route, but it also holds a scheduled drain in the receiver's island. Before, that took a replay of a signed route,
or a router's credentials. The remedy is the same: `gate_held` is raised, and `--allow-fallback` skips a stalled peer. Ignoring such routes instead loses them, which is bug 404.

When a view turns stale, the router scans its table once per Pathseal session, and sends again the routes whose signatures it removes.
When it turns fresh, each session sends again what it had sent with path keys. A scan missed the routes that had lost their keys in a re-sign
that was still queued, so a slow peer kept those keys, and lost the routes at their revocation.

A revalidation covers only a peer's latest route. The predecessor of a pending one therefore outlived the revocation of its path key, and now has a sweep of its own.

## Tests

The scripts `cut-off-peer-supplies-unrecorded-revoked-key`, `second-cut-off-router-hides-revoked-route` and `cut-off-router-withholds-retired-key` were expected failures, and
pass unchanged. `internal/router/path_keys_test.go` covers each rule.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Revoked keys

A route under a revoked key is `invalid`, on whichever hop the key is. So a peer that keeps signing with its own revoked key loses all its routes.

A cut-off router can miss a revocation. Its Pathseal peers cover that in two ways.

**Path keys.** Under a stale view, each route that it sends unsigned names the keys whose signatures were removed. A receiver with a stale view passes them on.
One with a fresh view removes them, and checks them itself:

- The route is `invalid` while one of those keys is revoked or missing from the view. `route show` gives the keys.
- It holds a drain of such a key like a signed route, and stays in use while the key is retired.

A route loses its path keys at a legacy router, and at another vendor's. [Key communities](key-communities.md) later replaced them there.

**Missing keys.** Each router names the latest 1,024 revoked keys to its peers, and expired retired ones up to 2,048 in all. Under a fresh view it adds
the keys of the peer's own network that expire within 30 minutes, or that an order stops. A router whose own key is named
sends that peer its routes unsigned and with path keys, so they stay reachable. Under a stale view it stops signing for all peers, unless a new view refutes the revocation within 3 s.

### Message format

Path keys need the feature bit `0x2000` in the Pathseal capability of both routers. They are an optional non-transitive attribute of type 255,
with up to 42 records of an ASN and an SKI. Any other length withdraws the route. A transitive attribute of that type is another user's, and may accompany it.

Missing keys need the bit `0x80`. The list is sent as changes, in extension messages of subtype `0x13` with up to 160 records:

| Bytes | Field |
|---|---|
| 1 | 1 adds the key, and 0 removes it. |
| 4 | ASN |
| 20 | SKI |

Each session starts with an empty list, which holds at most 4,096 keys. A message without records ends the first list, and the peer sends no route before it.
A malformed message, or one above that limit, closes the session.
The feature bits `0x2`, `0x20`, `0x40` and `0x100` and the subtypes `0x10` to `0x12` and `0x14` belong to v0.3.0. They are not offered, and must not be reused.
