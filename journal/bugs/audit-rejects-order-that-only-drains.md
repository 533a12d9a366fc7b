# The audit rejects an order that only drains

A model tester found it with two orders during a CA's outage. The audit reported that the second had not revoked a key which was newer than both.

**Cause.** It expected every emergency to revoke the key that was active at its start.

**Fix.** An ordered rollover must revoke its old key, and the active and standby keys whose publication was requested before the order.

**Test.** `TestFinishedOrderHasRevokedExactlyTheKeysThatPrecedeIt`.
