# A join installed a retired TLS root

Found by a model tester.

**Symptom.** The first join at a hosted CA after `replace-tls-root --finish` wrote a `ca.pem` that trusted the retired root.

**Cause.** The CA read the roots from its directory before it had imported the repository's revocations.

**Fix.** It reads them after the token's use, with the revocations that the process has.

**Test.** `TestTLSRootIsNotRetiredWhileAJoinedHolderDependsOnIt`.

**Cost.** None.
