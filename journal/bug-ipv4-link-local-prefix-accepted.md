# Open bug: ipv4-link-local-prefix-accepted

Bug 101. A model tester found it. It is open, and no fix has been tried.

Prefixes in 169.254.0.0/16 are installed and exported.

Cause, as the tester read the code: router/policy/import.go:121 (`isUnicastPrefix`) tests link-local only for IPv6.

The expected-failure test is [its script](../knownissues/scripts/ipv4-link-local-prefix-accepted).
