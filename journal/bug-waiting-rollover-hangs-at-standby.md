# Open bug 337: a waiting command retries at a standby without end

A model tester found it in the fix of bug 304.
If its only listed CA is lost during the request and returns as a standby, `rollover start --wait` retries without end and nothing starts, not even an emergency.

**Cause.** `followRollover` retries status 409 without a limit, also for a request that no CA has confirmed.

**Not tried yet.** Failing in that case.

The expected-failure test is [its script](../knownissues/scripts/waiting-rollover-hangs-at-standby).
