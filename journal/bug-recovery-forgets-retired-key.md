# Open bug: recovery-forgets-retired-key

Bug 8. A model tester found it. It is open, and no fix has been tried.

A recovery drops a key from the retired list.

Cause, as the tester read the code: ledger/restore.go:24 cannot restore key_withdrawn, which notice.go:88 requires.

The expected-failure test is [its script](../knownissues/scripts/recovery-forgets-retired-key).
