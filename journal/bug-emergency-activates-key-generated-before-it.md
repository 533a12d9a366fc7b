# Open bug: emergency-activates-key-generated-before-it

Bug 147. A model tester found it. It is open, and no fix has been tried.

An emergency activates an external router's key whose `request_command` started before it.

Cause, as the tester read the code: ca/member/external.go:157 enrols the output without comparing the command's start with the emergency's.

The expected-failure test is [its script](../knownissues/scripts/emergency-activates-key-generated-before-it).
