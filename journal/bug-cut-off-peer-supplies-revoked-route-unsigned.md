# Open bug: cut-off-peer-supplies-revoked-route-unsigned

Bug 42. A model tester found it. It is open, and no fix has been tried.

A reachable router uses revoked routes again once a cut-off neighbour sends them unsigned. The variant across a legacy hop may have no fix.

Cause, as the tester read the code: the cut-off router stops signing (router/signing_controller.go), which hides the revoked hop.

The expected-failure test is [its script](../knownissues/scripts/cut-off-peer-supplies-revoked-route-unsigned).
