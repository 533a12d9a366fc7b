# Bug 413: a standby's start after a recovery lost a later ROA

A model tester found it in an unreleased fix of bug 335. A standby first loaded an old ROA edit at its start after `repo recover`.
The returning CA then did not publish a later ROA that the recovery had lost.

**Cause.** A difference from the previous process's ROAs counted as a decision of the new epoch.

**Fix.** Only a reload counts.

**Test.** `TestCAThatTakesTheLeaseBackIgnoresAnEditLoadedAtAStart`.

**Cost.** [Bug 335](returning-ca-withdraws-readded-roa.md) is open again for a restart.
