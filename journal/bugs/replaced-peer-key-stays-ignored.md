# Bugs 242 and 243: routes stay in use under a key that their peer has replaced

A model tester found both. Six cycles after a standard peer's first valid route, its earlier and new routes under its stolen key were still selected (242).
After a stalled drain, the unsigned predecessors of routes that the peer kept under its retired key stayed in use with no fallback listed (243).

**Cause.** A downgrade ended only when the peer had no route under the key. An invalid route under the peer's own key always kept its unsigned predecessor,
although a peer with a valid route is never asked again.

**Fix.** A cycle after the peer's first valid route, and after the retained time of a retired key, the key expires for that peer: the downgrade ends, and its routes
are revalidated as invalid without predecessors. Ending it at the first valid route was rejected, since it would drop a table that the peer is re-signing.

**Tests.** `TestRoutesUnderTheRevokedKeyOfAPeerExpireAfterItsFirstValidRoute` and `TestReplacedPeerKeyExpiresAfterACycleAndItsRetainedTime`.

**Cost.** A peer that needs more than that cycle to re-sign loses its remaining routes until it has. The cycle starts again if the peer has no valid route left.
