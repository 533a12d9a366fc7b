# Open bug 338: a revocation that is repeated at the standby loses its start

A model tester found it as a remainder of bug 302.
`key report` counts a pending `federation revoke` from its repetition at the standby trust anchor.

**Cause.** `convertRequest` yields no entry for an earlier request on an enrolment that is already revoked.

**Not tried yet.** Recording that request as the suspicion.

The expected-failure test is [its script](../knownissues/scripts/standby-member-revocation-resets-start).
