# Bug 314: a delayed publication kept a shared ROA through a prefix removal

A model reviewer suspected it (K27). In a test of the replicated state, a publication that was validated before the announcement was applied after the
removal counted as prepared. The new certificate would then invalidate that ROA for the member's other prefixes. It was not shown on running processes.

**Cause.** A publication's precondition covers only the member's own objects, and not the trust anchor's announcement.

**Fix.** Before a replica reports a removal as prepared, it commits the member's CRL again, unchanged. Each publication in flight then fails its
precondition, is validated again and is refused if it has a shared ROA.

**Options.** A new precondition would make replicas of different releases diverge. Waiting for requests in progress misses those at other replicas.

**Test.** `TestSharedROAValidatedBeforeARemovalCannotFollowItsBarrier` applies the publication with and without the barrier.
It still passed when the replica never committed the barrier; `TestRemovalIsPreparedOnlyAfterItsBarrier` fails then.

**Cost and limits.** One more RRDP delta for each removal. A member's very first publication has no CRL before it, and so no barrier.
