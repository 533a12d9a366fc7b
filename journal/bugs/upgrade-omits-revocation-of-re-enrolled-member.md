# A new enrolment under v0.2.0 hid the earlier one

Bug 166. A model tester found it.

The key report is compliant without the earlier history of a member that enrolled again under v0.2.0.

Cause: the ledger listed only revocations of the enrolment that was current at the entry, and the import by the new enrolment's CA counted as
the member's whole history.

Fix: each enrolment that was revoked before the ledger started has the row of [bug 134](upgrade-reports-member-revocation-twice.md), and a
`missing` row until the next enrolment or the ledger's start.

Test: `TestNewEnrolmentHidesNoRevocationBeforeTheLedger`. Cost: that period is `missing` even if the new CA has kept the earlier event log.
