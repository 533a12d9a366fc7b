# Open bug: large-trust-update-stops-previous-release-router

Bug 34. A model tester found it. It is open, and no fix has been tried.

A v0.2.0 router gets no new view once the trust update exceeds 1 MiB.

The expected-failure test is [its script](../knownissues/scripts/large-trust-update-stops-previous-release-router).
