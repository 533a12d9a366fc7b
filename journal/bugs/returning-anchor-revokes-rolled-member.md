# After a recovery, a returning trust anchor revoked a member that had replaced its CA key

Bug 433. A model found it while fixing 408; 8d20c4c shows it too. A recovery lost a `certify --replace` from a member's staging period, and the
standby finished the rollover. When the first host returned, the member's enrolment was revoked for good.

Cause: the lost change had put the successor's serial on that host's CRL, so its read-back omitted the member's only certificate. Its directory had
only the replaced key's. The repository took the withdrawal for a revocation.

Fix: `reissueRolledCertificate` gives the published certificate a new serial if neither the ledger nor the directory has ended its key.
The fix of 420 then merges the lost change into it.

Test: `TestRevokedSerialOfSuccessorDoesNotWithdrawRolledMember`, and a run with real processes. Cost: none.
