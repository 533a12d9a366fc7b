# Open bug: emergency-misses-key-of-former-name

Bug 57. A model tester found it. It is open, and no fix has been tried.

An emergency on a renamed router is `done` while its former key stays valid.

Cause, as the tester read the code: ca/rollover/machine.go:91 takes the compromised keys from the new name's state only.

The expected-failure test is [its script](../knownissues/scripts/emergency-misses-key-of-former-name).
