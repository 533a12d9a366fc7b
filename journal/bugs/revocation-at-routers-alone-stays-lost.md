# A revocation that only routers hold stays lost

The simulator showed it, and [the script](../../knownissues/scripts/revocation-at-routers-alone-stays-lost) confirmed it. A key was revoked while its CA was down, and then all replicas and
caches lost the record. The key was valid again at a router without the record, and its own router stayed unsigned until a manual rollover.

**Cause.** Routers get records without the replicas' signatures, so no replica can take one from them.

**Fix.** The key's router already keeps a list of suspected keys for its CA, which starts an emergency for an unrevoked one. It adds its delivered key once it has a record of it
and a view that was read a cycle later. By then the CA knows of any revocation that the repository has, so an ordinary `key revoke` starts no second emergency.
Two caches must have supplied the record, so that one compromised cache still revokes nothing.

**Not covered.** If the key's router has lost the record too, the word of other routers would let any two members revoke a key. Routers would have to store the signed batches.
That is within the exception to P4 for a lost repository.

**Test.** The script.
