# Open bug: federation-operator-trusts-revoked-member

Bug 154. A model tester found it. It is open, and no fix has been tried.

A federation operator's commands accept a revoked member's daemons.

Cause, as the tester read the code: a command trusts only the ca.pem of its credentials, and does not read /v1/trust from a listed replica
(not traced to a line). Bug 127 asks for the opposite for `health`.

The expected-failure test is [its script](../knownissues/scripts/federation-operator-trusts-revoked-member).
