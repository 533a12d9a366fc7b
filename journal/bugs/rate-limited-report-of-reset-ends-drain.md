# A rate-limited report of a reset ended a drain

A model review found it in an unreleased change of [the pace of reports](../report-index.md#the-pace).

**How it showed.** All connections of a router with retained routes were reset, and those to its caches returned after 0.8 s. The drain ended as `complete` in 3 of 3 runs.

**Cause.** A cache sent two batches a second after a burst of eight. That delayed the report which undid the disconnection beyond the second that the leader waits for it.

**Fix.** The limit applies only to reports that differ in their view's position.

**Tests.** `TestChangingViewsCauseTwoBatchesASecondAndDelayNoOtherChange`, and `knownissues/scripts/rate-limited-report-of-reset-ends-drain`.
