# Open bug: health-hides-revoked-ca-alarm

Bug 127. A model tester found it. It is open, and no fix has been tried.

A revoked member's operator cannot see its CA's alarm.

The expected-failure test is [its script](../knownissues/scripts/health-hides-revoked-ca-alarm).
