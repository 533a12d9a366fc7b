# Open bug 355: a peer's routes under its own revoked key stay in use

A model reviewer found that this exception to P4 had no test. A standard peer kept signing with its revoked key, and all 20 of its routes were in use,
unsigned, three cycles later.

**Cause.** The router [ignores that one revocation](fallback-admits-revoked-route.md), so that a signer that cannot learn of it counts as a non-signing hop.

**Attempt.** A build neither ignored the revocation of a peer's own key nor asked for those routes. The script passed, but
[bug 44](revoked-hop-blocks-all-routes-of-peer.md) returned: 100 of 100 routes of a network behind that peer were lost. The change was dropped.

**Why it stays.** Rejecting the routes stops no attacker: whoever controls that session can send the same ones unsigned, and P5 makes the router use them.
It only cuts off the networks behind an honest peer. `require_bgpsec` rejects both forms.

The expected-failure test is [its script](../../knownissues/scripts/peer-under-own-revoked-key-stays-in-use).

**Fixed** with the relay: [a revoked key is rejected on every hop](../one-fallback.md).
