# Bug 465: a reload on a large table exports an origin-invalid route

A model tester found this second effect of [bug 429's remainder](reload-pause-waits-for-busy-peer.md). One reload replaced a customer's
`import_allow` with a `[[roa_source]]` of 700,000 payloads. With four or eight feeds of a million routes on three cores, a peer had a route that
both files reject for 1.2 to 2.1 s.

**Cause.** The reload's pause waits 3 s for the source's answer and the revalidation together, and the revalidation reaches invalid routes last.

**Attempt.** The first fix of bug 429 waited for the whole revalidation and did not show this. It let one flooding peer hold back all
withdrawals for 149 s, which is worse, so the limit stays. A longer limit would only move the threshold, and was not tried.

**Fix.** [Generations](../atomic-generations.md) replaced the pause and its limit.

**Test.** [The script](../../knownissues/scripts/reload-timeout-leaks-invalid-route) exceeds the limit with a slow source instead of large tables.
