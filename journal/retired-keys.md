# Retired keys and revoked signers

## Problem

v0.2.0 treated every revocation alike and ended every fallback at it. Three reproductions lost routes:

- A router that the drain had skipped regained its caches before the re-signs reached it: 41,110 of 200,000 prefixes were withdrawn.
- A peer that did not re-sign was carried unsigned until the revocation, and then dropped.
- A signer that could not learn of its own revocation kept signing, and stayed unreachable.

A fourth lost all routes of a standard peer at each restart by the fallback. The tests' "standard peer" was Pathseal with its extensions hidden, so it
set the forwarding bit. BIRD and FRR list no family by default (read in their sources). The scenarios now have a speaker of their own.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The state of a route under a retired key | `unsigned`, with hops and signatures kept, so the index by key, the audit's key usage and the purge still see it | A ninth state: three bits hold the state in the table and in the transition log. Deriving it like `stale`: it would be signed onward, and every other router rejects that. |
| How long it stays | 1.5 cycles from the revocation's time in the view, or from the previous view's read if that is later | From the moment of applying: a router that heals late would break P4. From the previous read alone: that is long past for a cut-off router, which is the case to fix. |
| A new route under the key | `invalid`, but an unsigned predecessor that is the same route stays | `pending`: a replay would hold a valid predecessor for ever and not show as rejected. |
| The end of a request | A recheck at doubling intervals, which the kept predecessor makes lossless | Never: a standard peer's session would stay unsigned after its repair. |
| A route that changes during a recheck | Its unsigned predecessor stays for the timeout of a pending route. The change times are a map per peer. | Dropping it at once, as at first: a withdrawal downstream for each change. Times in every invalid route: a packed one would need a group of its own. |
| Revoked earlier hops | The router names the revoked keys, and the peer keeps those routes signed | Refusing an unsigned route that matches a stored invalid one: it misses later revocations, and blocks for ever a route whose origin has really gone unsigned. |
| The same with a peer that lacks that feature | No request while it has such a route; a recheck at each emergency | Asking anyway breaks P4. So that peer's other routes stay unreachable in this double fault. |
| A key revoked before the router started, on a route first sent during a request | The router also lists the keys that it allows, under a new feature bit: 25 bytes per key of the view at each request | All revoked keys from the cache: the list only grows, and standard RTR has none. Allowing only keys seen on the peer's routes: each new path would be invalid for a round trip. The list under a stale view: it would drop routes under new keys (P2). |
| Filtering the unsigned routes of a peer that cannot keep any signed | No filter, so the peer is still not asked | By prefix: a new prefix under the stolen key passes (P4). By the key's ASN: a hop with pCount 0, or a private ASN that the peer removes, is not in the AS_PATH (P4). It also drops new legacy routes through that network, which are carried now (P5), and hides that network's re-signs until a recheck. |
| A lost emergency that pre-empted a scheduled rollover | The router persists the emergency's keys before any delivery, and a successor gives them no cause. That costs each emergency one call and one write at the router. | No cause after any takeover: a plain takeover would lose the retirement. A flag on the delivery: a cut-off CA may have no key to deliver. Stopping the keys: the router would be unsigned before its switch, and a successor would quarantine it. |
| A restart that we cause | All routes are retained, whatever the capability says | The capability describes the peer's own restart, which did not happen. |
| The restart deferral | Two steps: advertise early, send End-of-RIB when the tables are in | One longer wait: peers see no progress meanwhile and end their retention. One shorter wait: End-of-RIB drops the routes of a slow peer. |

## Wrong guesses

- A request without unsigned routes seemed safe to end at once. With an import policy that rejects them, that would exchange the whole table in a
  loop, so only the first request ends that way.
- The choice of the signing key could not leave the table's transaction with the rest of its state: between the signer's leaving a key and the
  queueing of its re-signs, a drain would read zero.
