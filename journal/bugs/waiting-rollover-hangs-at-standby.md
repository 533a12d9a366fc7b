# Bug 337: a waiting command retried at a standby without end

A model tester found it in the fix of bug 304. If its only listed CA was lost during the request and returned as a standby,
`rollover start --wait` retried without end and nothing started, not even an emergency.

**Cause.** `followRollover` retried status 409 without a limit, also for a request that no CA had confirmed.

**Fix.** The command fails at once if the request is not durable and no other CA is listed. Otherwise it fails after two minutes of such
refusals, which outlast a lease.

**Test.** `TestWaitingCommandFailsIfItsOnlyCAReturnsAsAStandby`.

**Cost.** It also fails at a restored CA that would have got the lease a minute later, as 8d20c4c did for a lost first request.
