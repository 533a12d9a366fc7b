# The repository's return after a long outage made a customer's prefixes origin-invalid

Bug 117, found by a model tester.

**How it showed.** A customer's manifest expired while the repository was down, and its provider's did not. At the return, all 64
prefixes were withdrawn for up to 0.3 s.

**Cause.** Caches applied the expiry at their first read, before the member's CA or the trust anchor could publish.

**Fix.** For 30 s, or one cycle, after its start or after a cycle without a leader, a replica withholds RRDP while the trust anchor's
manifest has expired, or that of a member whose ROAs are neither retained nor ended. Writes and the trust anchor's reads continue.

**Options.** A cache could keep its stale ROAs for that time. That would miss a cache that restarted during the outage, and other validators.

**Tests.** `TestManifestThatExpiredInAnOutageWithholdsRRDPUntilItsReissue`, `TestOnlyAnOutageOfACycleRestartsTheResumption`,
`TestRetainedOriginsDoNotWithholdRRDP`.

**Cost.** While such a member and the trust anchor both stay down, a restarted replica serves RRDP 30 s later.
