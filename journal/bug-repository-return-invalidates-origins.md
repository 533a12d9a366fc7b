# Open bug: repository-return-invalidates-origins

Bug 117. A model tester found it. It is open, and no fix has been tried.

The repository's return after a long outage makes a customer's prefixes origin-invalid.

Cause, as the tester read the code: internal/cache/publisher.go:70 applies all expiries at the first read, before the member or the anchor
could publish. The repository holds back reads only after `repo recover` (repo/republication.go:16).

The expected-failure test is [its script](../knownissues/scripts/repository-return-invalidates-origins).
