# After a recovery, a standby trust anchor stores no certificate of a later rollover

Bug 422, a remainder of 363, is open. A model tester found it in the control case for 398: after a recovery, a member's CA key rollover
and a second recovery from a backup before it, the standby took over and withdrew the member.

Cause, from the standby's files and the code: `Follower.updateView` shows the earlier epoch until the lost entries are restored, which needs
the lease. So `storeRolledCertificates` sees no later rollover, whose entries the takeover nevertheless restores.

No fix has been tried. Test: `knownissues/scripts/standby-ignores-rollovers-after-recovery`.
