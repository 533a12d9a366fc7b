# Open bug: late-decommission-overrides-reload

Bug 148. A model tester found it. It is open, and no fix has been tried.

A delayed decommissioning overrides the later reload that restored the router.

Cause, as the tester read the code: ca/member/routerenrolment.go:57 and ledger/admit.go:125: the entry has no basis, and the second reload's
basis precedes it.

The expected-failure test is [its script](../knownissues/scripts/late-decommission-overrides-reload).
