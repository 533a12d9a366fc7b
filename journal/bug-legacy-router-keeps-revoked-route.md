# Open bug: legacy-router-keeps-revoked-route

Bug 35. A model tester found it. It is open, and no fix has been tried.

With a cycle below 135 s, a legacy router keeps a hung neighbour's revoked routes beyond two cycles.

The expected-failure test is [its script](../knownissues/scripts/legacy-router-keeps-revoked-route).
