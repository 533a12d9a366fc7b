# Open bug: new-router-uses-revoked-route-unsigned

Bug 43. A model tester found it. It is open, and no fix has been tried.

A new router behind a standard cache uses revoked routes for four cycles.

The expected-failure test is [its script](../knownissues/scripts/new-router-uses-revoked-route-unsigned).
