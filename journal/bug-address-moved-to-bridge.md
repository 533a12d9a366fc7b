# Open bug: address-moved-to-bridge

Bug 93. A model tester found it. It is open, and no fix has been tried.

Moving a session's address to a bridge loses its routes.

Cause, as the tester read the code: the interface index of router/session_policy.go:46 confines the next hop (fib/network.go:186).

The expected-failure test is [its script](../knownissues/scripts/address-moved-to-bridge).
