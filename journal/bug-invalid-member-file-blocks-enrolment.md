# Open bug: invalid-member-file-blocks-enrolment

Bug 123. A model tester found it. It is open, and no fix has been tried.

One invalid member file blocks every new enrolment.

Cause, as the tester read the code: internal/operator/cli/federation.go:123.

The expected-failure test is [its script](../knownissues/scripts/invalid-member-file-blocks-enrolment).
