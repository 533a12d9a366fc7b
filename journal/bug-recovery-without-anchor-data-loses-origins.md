# Open bug: a recovery without the trust anchor's data loses retained ROAs

Bug 284. A model tester reproduced this remainder of bug 4 on running processes. A revoked member's prefix became origin-invalid after four
replicas and the trust anchor had lost their disks.

**Cause.** The recovered disk has neither the member's last ROAs nor their copies.

**Why it stays.** Every disk of the federation that held them is lost, and a revoked member may not publish. Running caches have the
payloads only in memory, and the trust anchor cannot sign what a member's cache claims. No fix was built.

**Test.** The expected-failure test is [its script](../knownissues/scripts/recovery-without-anchor-data-loses-origins).
