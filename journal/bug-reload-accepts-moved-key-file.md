# Open bug: reload-accepts-moved-key-file

Bug 167. A model tester found it. It is open, and no fix has been tried.

A reload accepts another `key_file`, and the CA then publishes no TLS revocation.

Cause, as the tester read the code: ca/run.go:236 omits `KeyFile`, and :180 keeps the directory of the start.

The expected-failure test is [its script](../knownissues/scripts/reload-accepts-moved-key-file).
