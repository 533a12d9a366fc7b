# A standby trust anchor publishes only the TLS part of a member's revocation

Bug 438, found by a model tester. `federation revoke` in a running standby's directory exits with 1. The member's CA is then refused, while its
router keys stay valid, and no federation node raises an alarm.

Cause: a standby publishes its directory's TLS revocations, which need no lease. Only the active trust anchor can revoke the CA certificate.

Fixed by the [federation log](../federation-log.md#before-the-logs-start); see [the script](../../knownissues/scripts/standby-publishes-partial-member-revocation).
The root has one CRL, so withholding it would also withhold a `tls revoke` of that directory.

Attempt: the standby watched its members directory and appended each request as `member_revoked`, which the repository accepted without the lease.
The active trust anchor then withdrew the keys. The script passed, as did two earlier scripts that revoke at a standby and the repository's ledger
and lease tests. So a fix looks possible, and no failure was seen. It was not kept, because no tester could examine it and it removes a fence:
a deposed trust anchor could revoke a member for good, also by an import from its outdated directory. A standby's old pending requests would
take effect at the upgrade, and replicas of earlier releases would refuse the entry.
