# Open bug: recovery-undoes-end-origins-of-expiring-member

Bug 155. A model tester found it. It is open, and no fix has been tried.

`repo recover` undoes `federation end-origins` of an expiring member.

Cause, as the tester read the code: ca/anchor/origins.go:136 matches the manifest's hash; `isEndedAfterRevocation` covers only revoked
members.

The expected-failure test is [its script](../knownissues/scripts/recovery-undoes-end-origins-of-expiring-member).
