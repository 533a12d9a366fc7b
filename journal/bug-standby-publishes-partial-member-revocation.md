# A standby trust anchor publishes only the TLS part of a member's revocation

Bug 438, found by a model tester. `federation revoke` in a running standby's directory exits with 1. The member's CA is then refused, while its
router keys stay valid, and no federation node raises an alarm.

Cause: a standby publishes its directory's TLS revocations, which need no lease. Only the active trust anchor can revoke the CA certificate.

Open; see [the script](../knownissues/scripts/standby-publishes-partial-member-revocation). No fix was tried. The root has one CRL, so withholding it
would also withhold a `tls revoke` of that directory, and passing the request to the active host needs a new message. The command's error and the
guide now say to repeat it on the active host.
