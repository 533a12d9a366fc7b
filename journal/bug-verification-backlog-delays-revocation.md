# Bug 31: a peer's queue delays a revocation

Found by a model tester. Cheap re-signs of invalid routes delayed a revocation by over 20 minutes.

**Cause.** The goroutine that applies views also revalidated routes, which waits for each peer's queued batches.

**Fix.** Revalidation has its own goroutine. A revocation waits at most 0.1 cycle for it, and drops unsigned predecessors in a sweep that waits for no peer. A bound on the queue alone would not do, since the peer refills it between chunks.

**Test.** The script `verification-backlog-delays-revocation`. `TestRevalidationsThatWaitForAPeerAreMerged` covers only the queue.

**Cost and limits.** One more sweep over a revoked key's routes. Such a peer can still delay the revalidation for new keys and ROAs, and the reported position.

**What remains.** [A script](../knownissues/scripts/flooding-peer-delays-new-roa) shows it: with one processor, a ROA took 52 s instead of 0.03 s to
reach another peer's route. One goroutine revalidates all peers' routes, and waits for a peer's whole queue before each 1,024 of them. A bound on
the queue would only shorten each wait. The fix, which has not been tried, is a revalidation queue per peer, with a reported position that waits
for no peer beyond a timeout.
