# An upgraded cache cut off a router of v0.4.0

A model tester upgraded a cache before its router. The router ended each RTR session at the first revocation record, and its view stayed stale. The other order failed too.

**Cause.** The repository's time was inserted into the Revocations PDU under the same protocol name. No test ran v0.4.0 beside this code.

**Fix.** A router asks for the time with a bit in its Subscription's header, which v0.4.0 ignores, and the PDU's header says whether it follows. No cost.

**Test.** `TestRevocationsHaveTheRepositorysTimeOnlyIfTheRouterAsks`. `make upgrade` now starts from v0.4.0 too.
