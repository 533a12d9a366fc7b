# A re-signed route stays rejected in the fallback

**Open.** A model tester had an origin re-sign routes that a cut-off router [had rejected for a revoked key](fallback-hides-revoked-route-from-fresh-peer.md). 19 of 20 stayed unreachable behind it.

**Cause.** The unsigned form of a re-signed route equals that of the revoked one.

| Option | Why not |
|---|---|
| Forget the key once the peer sends that path under another key | The router lacks that key, so the thief could forge such a route. A router that starts without a view never sees one. |
| Remember no rejected route | Fresh routers then use routes under a stolen key, which is worse than a longer loss of routes that were lost already. |

**Test.** [The script](../../knownissues/scripts/resigned-route-stays-rejected-in-fallback) is an expected failure.
