# Open bug: next-hop-stays-own-after-address-moves

Bug 92. A model tester found it. It is open, and no fix has been tried.

An address that has moved away still counts as the router's own.

Cause, as the tester read the code: router/session_policy.go:56, router/policy/import.go:111.

The expected-failure test is [its script](../knownissues/scripts/next-hop-stays-own-after-address-moves).
