# Open bug: config-check-accepts-files-that-do-not-start

Bug 124. A model tester found it. It is open, and no fix has been tried.

`config check` accepts CA and replica files that do not start.

Cause, as the tester read the code: internal/operator/cli/config.go:84 checks only the role.

The expected-failure test is [its script](../knownissues/scripts/config-check-accepts-files-that-do-not-start).
