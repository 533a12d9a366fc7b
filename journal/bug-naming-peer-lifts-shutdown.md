# Open bug: naming-peer-lifts-shutdown

Bug 102. A model tester found it. It is open, and no fix has been tried.

Naming a peer lifts its shutdown.

Cause, as the tester read the code: the state is stored by name (router/peer_control.go:85; peer.go:185 for a drain).

The expected-failure test is [its script](../knownissues/scripts/naming-peer-lifts-shutdown).
