# After a recovery, a takeover repeated a lifted quarantine

The simulator found it (seed 283229 of `restores`). The repository was recovered from a backup of the time of a quarantine, and the standby CA took over.
It returned the lifting from its copy of the log, then quarantined the router again and revoked the key with which that signed.

**Cause.** The member record is not in the log, so the recovered one still said "quarantined". A machine takes a quarantine that the ledger does not show
for one that the ledger has lost. The fix of [bug 5](recovery-forgets-lifted-quarantine.md) covered only a backup from before the quarantine.

**Fix.** The quarantine ends if the ledger has the request of the machine's last rollover, and no longer holds the router in quarantine.

**Tests.** `TestRecordFromBeforeALiftingRepeatsNoQuarantine`, and `simulation/testdata/takeover-after-recovery-keeps-quarantine-lifted.json`.

**Left.** A record in which the quarantine is still queued, or has no rollover, repeats it. That errs towards revoking, and `router_quarantined` shows it.
