# Open bug 335: a returning CA withdraws a ROA that was added again

A model tester found it in the fix of bug 287; 8d20c4c shows it too.
After `repo recover`, a returning CA withdraws a ROA that the recovery brought back and its successor's reload added again.

**Cause.** `synchronizeROAs` advances `config_epoch` only if the selection differs from the published set.

**Not tried yet.** Advancing it also when the configured payloads change.

The expected-failure test is [its script](../knownissues/scripts/returning-ca-withdraws-readded-roa).
