# Bug 312: a second public key with the same SKI withdrew the first one's routes

A model reviewer suspected it (K43). In a router test, a cache that added one made the router withdraw all 2,000 routes under that SKI until it had verified them again.

**Cause.** Any change to the public keys of an ASN and SKI counted as a removal and an addition.

**Fix.** A set that keeps all earlier public keys is only an addition. The earlier set is withdrawn with it, so a batch that it verified cannot commit after a revocation.

**Test.** `TestAdditionalKeyWithTheSameSKIWithdrawsNoRoute`.

**Cost and limits.** None. Removing one of two public keys still withdraws the other's routes until they are verified again: the table does not say which
one verified a route, and P1 forbids keeping them all valid. Both cases need a SHA-1 collision or a faulty cache.

**Open.** In `removed-second-public-key-withdraws-routes`, that removal withdraws all 5,000 routes from a customer, which then gets them again.
