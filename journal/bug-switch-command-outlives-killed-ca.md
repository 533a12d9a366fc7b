# Open bug: switch-command-outlives-killed-ca

Bug 146. A model tester found it. It is open, and no fix has been tried.

An external router's command outlives a killed CA, and can switch the router to a revoked key.

Cause, as the tester read the code: ca/member/external.go:201 sets Setpgid, and nothing ties the group to the CA's life.

The expected-failure test is [its script](../knownissues/scripts/switch-command-outlives-killed-ca).
