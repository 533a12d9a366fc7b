# Open bug: slow-ca-cancels-command

Bug 185. A model tester found it. It is open, and no fix has been tried.

`key revoke --as-federation` and `schedule freeze` fail if the only CA among several listed daemons answers after 5 s.

Cause, as the tester read the code: internal/operator/fleet/active_ca.go, waitForActive: unidentified addresses set mayBePromoting, so the
first poll is cancelled after promotionTimeout. The other daemons are identified by then, so `countPossibleCAs() <= 1` returns the cancelled
poll. Suggested fix: repeat such a poll without the bound.

The expected-failure test is [its script](../knownissues/scripts/slow-ca-cancels-command).
