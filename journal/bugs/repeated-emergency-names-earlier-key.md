# Bug 223: a second emergency was attributed to the key that the first had replaced

A model tester found it. A CA that was cut off from the repository took two emergencies, and `key report` named the first key for both.

**Cause.** The command records such an emergency in the ledger, and named the ledger's active key. The CA's switch had not reached the ledger.

**Fix.** It names the CA's key if the ledger has that unrevoked and later than the active one. Always naming the CA's key was rejected: an outdated CA can name
one that is draining, and its successor would take the emergency for done at that key's revocation.

**Test.** `TestEmergencyNamesTheAcceptedKeyOnlyIfItSucceedsTheActiveOne`.

**Cost.** None.
