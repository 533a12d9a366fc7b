# A failed `replace-tls-root --finish` left the old root in `ca.pem`

Bug 443. A model tester found it; 8d20c4c shows it too. The command saved the authority and then failed to write `ca.pem`. Its repetition was refused.

Cause: the repetition looked only at the authority, in which no replacement was in progress.

Fix: it also succeeds, and writes the file, while `ca.pem` has a root that this authority has retired. An outdated directory has no such record.

Test: `TestInterruptedTLSRootRetirementCanBeRepeated`. Cost: none.
