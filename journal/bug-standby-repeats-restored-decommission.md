# Open bug: standby-repeats-restored-decommission

Bug 6. A model tester found it. It is open, and no fix has been tried.

After a recovery, a takeover decommissions a router that was enrolled again.

Cause, as the tester read the code: ca/follower/follower.go:162 finds lost entries by position (ledger/restore.go hasEntry), so a restored
entry counts as lost again. `decommissioned` has no ID (ca/member/routerenrolment.go:57) and no basis check (ledger/admit.go:125).

The expected-failure test is [its script](../knownissues/scripts/standby-repeats-restored-decommission).
