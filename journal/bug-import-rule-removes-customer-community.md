# Open bug: import-rule-removes-customer-community

Bug 179. A model tester found it. It is open, and no fix has been tried.

An import rule can remove `customer_community`.

Cause, as the tester read the code: `Apply` in router/policy/import.go.

The expected-failure test is [its script](../knownissues/scripts/import-rule-removes-customer-community).
