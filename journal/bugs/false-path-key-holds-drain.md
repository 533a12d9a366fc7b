# A false path key held a drain

A model tester's peer, which had no key, named another network's key in one unsigned route. That held the key's scheduled drain for 89 days.

**Cause.** [Path keys](../path-keys.md) have no signature, and counted as routes under the key whoever sent them.

**Fix.** If the view has no key of the peer's network, those of its path keys that the view has are abbreviated like key communities. They can then make only their own route invalid.
A network with a key can still hold a drain, as it can by replaying a signed route.

Abbreviating all of them let a router behind a standard cache accept a revoked key that it had never held, which `cut-off-peer-supplies-unrecorded-revoked-key` showed.
Requiring the key's ASN in the path was rejected, since the peer writes the path too, and a route server's hop is missing from it.
A time limit was rejected, since a cut-off router looks the same while its upstream re-signs.

**Cost.** A drain does not wait for the routes of a cut-off router whose network has no valid key. A scheduled revocation does not remove them.

**Test.** `TestPathKeyOfANetworkWithoutKeysHoldsNoDrain`.
