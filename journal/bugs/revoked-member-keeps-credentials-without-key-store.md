# A revoked member kept its credentials while the trust anchor's key store was down

Found by a model tester.

**Symptom.** After `federation revoke`, a replica still served the ledger to the member's operator.

**Cause.** Only a CRL, which needs the root's key, ended TLS credentials.

**Fix.** A replica also refuses the TLS authorities that a member got before its revocation in the ledger. The member's routers can then no longer report, so the gates drop them at the same entry.

**Test.** `TestFederationOrdersAndRevokesWithoutItsKeyStore`.

**Cost.** One lookup in the ledger per request. Other nodes, the member's own among them, still refuse the credentials only once the root has signed.
