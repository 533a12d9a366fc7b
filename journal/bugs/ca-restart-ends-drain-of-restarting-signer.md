# A CA's restart ended the drain of a restarting signer

The same tester restarted the CA 13 s into such a drain. It revoked at once, and 20 of 20 retained routes were lost.

**Cause.** The 5 s without evidence counted from the stored start of the drain, although evidence is not stored.

**Fix.** They count from the process's recovery too. The key's deadline still bounds the drain, so there is no cost.

**Test.** `TestRestartedCAAwaitsEvidenceOfARestartingSigner`.
