# Bug 312: a second public key with the same SKI withdrew the first one's routes

A model reviewer suspected it (K43). In a router test, a cache that added one made the router withdraw all 2,000 routes under that SKI until it had verified them again.

**Cause.** Any change to the public keys of an ASN and SKI counted as a removal and an addition.

**Fix.** A set that keeps all earlier public keys is only an addition. The earlier set is withdrawn with it, so a batch that it verified cannot commit after a revocation.

After a removal, the table does not say which public key verified a route. So the router verifies that hop again under the remaining ones, in the
transaction that would invalidate the route. Before, a customer lost all 5,000 routes and then got them again.

**Tests.** `TestAdditionalKeyWithTheSameSKIWithdrawsNoRoute` and `TestRemovalOfAKeyWithTheSameSKIWithdrawsOnlyItsRoutes`.

**Cost.** A removal verifies on one core, up to about 2,000 routes per transaction, after the view's other revocations and before the next view.
Both cases need a SHA-1 collision or a faulty cache.
