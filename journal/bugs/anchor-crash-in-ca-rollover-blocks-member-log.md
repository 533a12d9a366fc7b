# A trust anchor's crash during a member's `ca rollover` blocked that member's log

Found by a model tester.

**Symptom.** The trust anchor died after it had committed the end of the old key, and before it had withdrawn the certificate. The repository refused the member's commits until it returned.

**Cause.** The member signed its log with the first published key, which the ledger had already ended.

**Fix.** It signs with its issuing key, which changes one phase before it asks for the end of the old one.

**Test.** `TestMemberSignsNoCommitWithAKeyWhoseEndItHasRequested`.

**Cost.** None.
