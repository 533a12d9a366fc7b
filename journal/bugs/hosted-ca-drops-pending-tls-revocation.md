# A hosted CA never published a pending TLS revocation

Found by a model tester.

**Symptom.** `tls revoke` failed during an outage of the repository. `tls list` then showed the operator as revoked, whose credentials went on working without an alarm.

**Cause.** A hosted CA published its directory's revocations only at a start and in a new epoch.

**Fix.** A failed publication raises `tls_revocation_pending` at once, and is repeated until a read of the repository confirms it.

**Test.** `TestHostedCAPublishesATLSRevocationAfterAnOutage`.

**Cost.** None.
