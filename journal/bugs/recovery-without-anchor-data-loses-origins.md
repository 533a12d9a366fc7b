# Open bug: a recovery without the trust anchor's data loses retained ROAs

Bug 284. A model tester reproduced this remainder of bug 4 on running processes. A revoked member's prefix became origin-invalid after four
replicas and the trust anchor had lost their disks.

**Cause.** The recovered disk has neither the member's last ROAs nor their copies.

**Given up, with a proof.** Every disk of the federation that held them is lost, and a revoked member may not publish. A new cache or a standard
validator therefore has no signed source for the payloads. A running cache could keep its own, but compare a history in which
`federation end-origins` is acknowledged just before the same disks are lost, and before the cache's next read. Everything that survives is
identical, and there the payloads must go. No rule is right in both histories. Keeping them would also be beyond the operator's reach,
since `end-origins` ends only what the trust anchor publishes.

**Test.** The expected-failure test is [its script](../../knownissues/scripts/recovery-without-anchor-data-loses-origins).
