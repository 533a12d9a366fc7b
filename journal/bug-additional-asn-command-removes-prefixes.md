# Open bug: additional-asn-command-removes-prefixes

Bug 122. A model tester found it. It is open, and no fix has been tried.

The guide's command for an additional ASN removes every prefix, without a warning.

Cause, as the tester read the code: internal/operator/cli/federation.go:118 accepts an empty list, and `ReviewResources` says nothing about
removals.

The expected-failure test is [its script](../knownissues/scripts/additional-asn-command-removes-prefixes).
