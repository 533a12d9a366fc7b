# One fallback, and retirement as a label

## Problem

v0.3.0 repaired every key that a router lacked by having a peer strip signatures: [per key](unsigned-fallback.md), for [four reasons](retired-keys.md).
Stripping hides revoked keys, so five key lists, rechecks and a delay of the first table compensated, and known issues 39, 200, 355 and 425 remained.
With the relay, keys reach every router that routes reach, so almost nothing is left to repair.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to strip | For the whole session: under a stale view, or with a Pathseal peer when no view at all has come for 0.05 cycle | After a refresh timeout, as before: a slow cache would downgrade a session, and a fresh router could use a standard peer's revoked routes (39). Only under a stale view: after an emergency with a new key, the routers behind a cut-off router lacked those routes for up to two cycles, where v0.3.0 lost none. The audit now accepts that graceful restart once a key signs that was published during the cut-off, instead of only after a cycle. |
| The state `retired` | Derived: the key stays in the snapshot, and the table stores the route as valid | A stored state: all 8 bits of a route's flags are in use, and each test for "valid" in selection, re-signs and policy would need the second case. The derived label changes in one transaction and cannot change a rank. |
| Counting retired routes | A scan of the key's scope per status query, only while such a route exists | Counters: three in-place re-sign paths would have to maintain them. |
| A retired key that the view never held | The revocation's public key, or else recovery from a signature and the SKI | |
| When an outdated predecessor goes | When a view or the fallback decides. Without a fallback, two cycles after the change, and only if the key is still unknown. | A timer of two refresh timeouts with suspensions and extensions: it fired under load, and lost routes. |
| A peer names the router's own key | Send that peer unsigned routes at once, and stop signing for all under a stale view | Only under a stale view: the signer would be unreachable for two cycles. Stopping for all unless a refresh refutes it within 3 s: during an outage of the repository, any peer could strip a healthy router's signatures. |
| Passing a peer's list on | No | One peer could then withdraw routes that stale routers exchange with each other. |
| A stalled peer | ROUTE-REFRESH at doubling intervals | Every stall timeout: a held drain stalls every router downstream too, and each refresh signs a whole table. |
| A fallback with an import policy that rejects unsigned routes | None | It now affects the whole session, so it would lose all of that peer's routes to gain a few. |
| A fallback during the restart deferral | Restart the session before any UPDATE is sent, which leaves the peer's retention alone | An early End-of-RIB per peer, which cost the first peer the others' routes (200). |
| A stale router's first table | It follows the peer's first list, which an empty message ends | No wait: a restarted neighbour advertised a revoked route for a round trip, in the black-box case `revoked_signer_relays_revoked_route`. A timer, as before. |
| An iBGP withdrawal that can [overtake its replacement](bugs/full-mesh-loses-routes-when-signing-resumes.md) | The best external route stays until the receiver confirms, per prefix, that it has the replacement | A longer timer: no value covers a backlog, or a replacement that is pending. Advertising it for good: a peer that does not rank by signatures may select it, and loop. Delaying withdrawals at the receiver: it slows real ones. A flush of the third router's queues: it misses pending routes and reflectors. |

A v0.3.0 neighbour is offered none of the deleted feature bits, and so treats the router as a standard peer with graceful restart.

## Measurements

On a machine with ten times more runnable threads than cores:

| Measure | Result |
|---|---|
| Counting 950,000 retired routes for a status query | 19 to 24 ms under the table's read lock, in five runs |
| Withdrawals at the third router in `full-mesh-loses-routes-when-signing-resumes` (20,000 prefixes, twice) | 40,000 without the iBGP query, and 0 with it |
| The emergency of `first-key-delays-unrelated-emergency` | 8.4 s on 8 cores; it was 27.5 s on an idle machine. That was [half of the fix](bugs/first-key-delays-unrelated-emergency.md). |

## Found on the way

Routes that a router withheld while it did not sign were not advertised when it signed again. `TestPeerThatNamesTheKeyOfAFreshRouterAffectsOnlyItsOwnSession` covers that.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Unknown keys

A router cannot tell a new key from a forged one, so a route under an unknown key is `pending` and never used. The router asks its caches for a new view.
That view brings the key, or makes the route `invalid`. Until then the peer's previous route to the prefix, its *predecessor*, stays in use, however slow the caches are.
A new prefix has no predecessor, and waits.

### The unsigned fallback

If routes stay pending and no new view arrives, the router restarts the session with that peer without the BGPsec receive capability.
It waits 3 s under a stale view, and 30 s under a fresh one.
It keeps the peer's routes over the restart, and then carries all of them as a legacy router would. The peer verifies them, and withdraws them on a revocation.
That admits no new route, because any peer may send any route unsigned. Once it has a new, fresh view, the router restarts the session again, with BGPsec.
A fallback starts at most once in 10 minutes per peer.

Unsigned routes rank lower and can match other policy rules, so selection can change, and a router downstream that rejects them loses them.
That is the risk of `rollover start --allow-fallback`.

There is no fallback:

- with another vendor's router while the view is fresh, because its unsigned routes could hide revoked keys;
- with a peer that does not offer graceful restart. Enable it on other vendors' routers; helper mode is enough;
- with a peer that has `require_bgpsec`, or an import policy that can reject unsigned routes.

Without a fallback, a predecessor that differs from its successor in more than signatures is withdrawn after 20 minutes.

### Peers that do not re-sign

A peer is *stalled* if its number of routes under a draining or retired key has not fallen for 10 minutes, or for `hold_time` plus `restart_time` if that is longer.
It gets a ROUTE-REFRESH then, and again at doubling intervals. It holds a scheduled drain unless the rollover has `--allow-fallback`. With that flag the key is revoked,
and the routes that the peer has not replaced 15 minutes later are lost.
