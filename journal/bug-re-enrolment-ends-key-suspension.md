# Open bug: re-enrolment-ends-key-suspension

Bug 115. A model tester found it. It is open, and no fix has been tried.

A new enrolment ends a suspension of key replacement, forgets an unlisted router, or quarantines it unasked.

Cause, as the tester read the code: ca/member/memberstate.go:63 keeps only the quarantine; the ledger has no entry for a suspension.

The expected-failure test is [its script](../knownissues/scripts/re-enrolment-ends-key-suspension).
