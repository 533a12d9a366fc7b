# Open bug: recovery-forgets-lifted-quarantine

Bug 5. A model tester found it. It is open, and no fix has been tried.

After a recovery, a takeover brings back a lifted quarantine and revokes the router's keys.

Cause, as the tester read the code: ledger/restore.go:21-24 omits an undone decision, so its ID is never recorded again, and its reversal
has no effect. ca/follower/follower.go:119, :162 keeps the standby's old copy until it gets the lease.

The expected-failure test is [its script](../knownissues/scripts/recovery-forgets-lifted-quarantine).
