# Open bug: revoked-hop-blocks-all-routes-of-peer

Bug 44. A model tester found it. It is open, and no fix has been tried.

One route with a revoked hop makes all routes of a revoked signer unusable.

Cause, as the tester read the code: internal/router/fallback/removed.go:105. Fix: the local downgrade of item 4.

The expected-failure test is [its script](../knownissues/scripts/revoked-hop-blocks-all-routes-of-peer).
