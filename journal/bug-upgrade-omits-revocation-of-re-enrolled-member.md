# Open bug: upgrade-omits-revocation-of-re-enrolled-member

Bug 166. A model tester found it. It is open, and no fix has been tried.

The key report is compliant without the earlier history of a member that enrolled again under v0.2.0.

Cause, as the tester read the code: ledger/apply.go (`applyMemberEntry`, KindMemberRevoked) adds to `Revocations` only for the current
enrolment, so the trust anchor's import of the earlier one leaves no row; the new CA's import then counts as the member's whole history
(compliance/report.go `listGaps`).

The expected-failure test is [its script](../knownissues/scripts/upgrade-omits-revocation-of-re-enrolled-member).
