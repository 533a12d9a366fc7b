# The unsigned fallback

## Problem

In v0.1.0 a router that lacked a key kept routes under it pending. Only a re-signed route kept its
predecessor, and the routers behind rejected that predecessor once its key was revoked. The tests in
`scenarios/fallback_test.go` and `view_source_test.go` use a star in which a originates 100 prefixes and
c and the legacy l reach them through b. On v0.1.0:

| Scenario | Result on v0.1.0 |
|---|---|
| b cut off, a rolls twice and changes a prefix | That prefix is lost at b, c and l. |
| b cut off, a gets a first key | All 100 are lost at b, c and l. |
| A chain and an iBGP peer cut off, `--all-keys` | All 100 are lost at both healthy routers behind them. |
| b cut off with a standard peer | The second drain never ends, and blames a healthy router. |
| b restarts onto a lagging cache | It uses a view with two revoked keys. |
| a's key returns after its manifest expired, while b's caches lag | All 100 are invalid at b. |
| Cut-off b rolls its own key twice | The rollover stays in `switch`. |
| A validator without keys as second cache | All 100 are invalid at b. |
| b crashes with `restart_time = 1h`, and a's key is revoked | l still has the routes after 20 cycles. |

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Message | The whole set; changes | Changes. A whole set fits 169 keys in 4,096 bytes, and a router that is cut off for days can lack more. The state ends with the session, so the two sides cannot diverge. |
| After a read that lacks the key | Forget the key; remember it | Remember it per peer while that peer has routes under it. Otherwise the routes that are signed again arrive after the read, and a router with lagging caches would ask again for ever. Remembering it per router would let one peer disable the fallback with the others. |
| A key that left the view | Later routes are always invalid; always pending; by cause | Invalid if it was revoked; pending if it expired, was lost with a degraded publication point or an epoch, or the view emptied. "Always invalid" lost every route when a key returned. "Always pending" would let a cut-off peer bring revoked routes back unsigned. |
| Predecessor after a real change | One refresh timeout; longer | Two, the second at least 0.75 s, and a twelfth of a cycle more once the peer is asked: a departure from the design. The request leaves only at the end of the first, so one timeout always drops the route for a round trip. |
| Stalled drain | One cycle; also hold time plus restart time | The longer of the two, a departure that matters only at short cycles. Otherwise a crashed router, whose routes BGP is about to remove, downgrades every router behind it. Progress under any draining key counts, since re-signs queue behind each other. |
| Own key not in the view | Sign anyway; wait; go unsigned on the CA's order; go unsigned unasked | Unasked, after the refresh timeout. It also works under a v0.1.0 CA, which is upgraded last. A key from `signing_key_file` still waits, because no CA is about to revoke its predecessor. |
| Long BGP timers | Refuse; cap | Cap. Labs of v0.1.0 have a hold time of two cycles, and must still start. |

A second graceful restart drops what is retained from the first (RFC 4724 section 4.2), so a session is
renegotiated only after both tables have been exchanged.

## Measurements

The star with 950,000 prefixes and real 10-minute cycles, all processes on 8 cores of a busy machine. b was
cut from its caches, and a ran `--emergency --all-keys`, three times in one lab:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First pending route at b until c has every route unsigned | 5.1 s | 4.4 s | 4.4 s |
| End of the cut until c has every route valid | 9.0 s | 5.0 s | 6.0 s |
| Fewest routes seen at c and l | 950,000 | 950,000 | 950,000 |

The audit passed with no loss. Three seconds of the first row are the refresh timeout. All prefixes shared
one path, so they packed into few unsigned UPDATEs. Even so the transfer took up to 2.1 s of the 3 s for which
the predecessor of a changed route then outlasted the request. Varied paths or a slow link would have
exceeded that, which led to the extension. The wait is no worse than that of any update in a peer's queue.

## Peers that do not cooperate

- A peer that negotiated the fallback message and ignored it held a scheduled drain until the override. It now gets
  the session restart that a standard peer gets. Not counting its routes was rejected: the revocation would drop them.
- The negotiated hold time is the smaller offer, so 0 cannot be capped. A signing router refuses it, as RFC 4271 allows.
- A BGPsec_PATH above 4,096 bytes was treated as a withdrawal, and the route was lost. Raising the hop limit would only move
  that loss, so a path above 42 hops is treated like one of an unsupported algorithm suite: as unsigned.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### iBGP withdrawals

A router that selects a valid iBGP route would withdraw its own from the other iBGP peers, perhaps before they can use the selected one.
So it sends them its best eBGP or client route unsigned instead. Every 4 s it asks each Pathseal peer whether that has the selected route, and withdraws once it has,
or after 30 to 60 minutes. Other peers get the withdrawal after 4 to 8 s, and can have a gap if the selected route takes longer, as in plain BGP.

The query needs the feature bit `0x800`. It has the subtype `0x50`, and holds the selected routes' ORIGINATOR_ID (4 bytes), the family (1 byte: 0 for IPv4, 1 for IPv6) and prefixes
as NLRI. The answer, `0x51`, repeats it with the prefixes to which the peer has that originator's route, or selects another signed one.
