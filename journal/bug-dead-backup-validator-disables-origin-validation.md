# Open bug: dead-backup-validator-disables-origin-validation

Bug 184. A model tester found it. It is open, and no fix has been tried.

A router without BGPsec rejects no origin if one of its two keyless `[[cache]]` validators is down at its start.

Cause, as the tester read the code: internal/router/view/origins.go:78.

The expected-failure test is [its script](../knownissues/scripts/dead-backup-validator-disables-origin-validation).
