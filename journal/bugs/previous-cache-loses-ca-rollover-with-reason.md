# A cache on v0.4.0 could not return a CA rollover that had a reason

Found by a model tester.

**Symptom.** A recovery lost the whole rollover.

**Cause.** The attestation covered the reason and the suspicion, which that cache drops.

**Fix.** The signature covers the record without them, as in v0.4.0. They travel inside the attestation, which no cache decodes, with a second signature on the complete record.

**Test.** `TestCacheThatDropsTheJustificationRestoresACAKeyRollover`.

**Cost.** The attestation of such a rollover is twice as large. A cache can omit the two fields, as it can omit the record, but not invent them.
