# Open bug: refused-reload-resets-sessions

Bug 99. A model tester found it. It is open, and no fix has been tried.

A file that passes `config check` closes a session in a refused reload, and prevents a start.

Cause, as the tester read the code: bgp/speaker.go:208-210 is checked only in `connectPeers`, the last step of `applyConfig`
(router/reload.go:130); :103 cannot restore a session.

The expected-failure test is [its script](../knownissues/scripts/refused-reload-resets-sessions).
