# The emergency metric misses a restored key

A model tester found it. `key revoke` of a key whose entries a recovery had restored did not increase `pathseal_ledger_emergencies_total`, and `key report` called the emergency imported.

**Cause.** Both tested the key's flag, which any imported entry of the key sets.

**Fix.** They test the revocation's own entry. The ledger's summary lists the revocations for which that differs from the flag.

**Test.** `TestEmergencyCounterIncludesAWitnessedRevocationOfARestoredKey`.

**Cost.** One more optional field.
