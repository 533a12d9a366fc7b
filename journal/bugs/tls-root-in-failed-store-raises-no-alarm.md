# A failed store that held only the TLS root raised no alarm

Found by a model tester.

**Symptom.** `health` was clean while `tls revoke` failed.

**Cause.** The probe skipped the TLS key if the RPKI key was in a file.

**Fix.** It tests each key that is in a store.

**Test.** `TestRevocationEndsTLSCredentialsOnceTheHungStoreOfTheRootReturns`.

**Cost.** Every CA that is not hosted now reads `tls-authority.json` at each probe.
