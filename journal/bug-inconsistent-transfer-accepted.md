# Open bug: inconsistent-transfer-accepted

Bug 33. A model tester found it. It is open, and no fix has been tried.

A duplicate RTR announcement and its withdrawal keep the payload.

Cause, as the tester read the code: internal/base/sortedset/sortedset.go:66 and rpki/roa/entry.go:128 cancel the pair before checking it
against the set.

The expected-failure test is [its script](../knownissues/scripts/inconsistent-transfer-accepted).
