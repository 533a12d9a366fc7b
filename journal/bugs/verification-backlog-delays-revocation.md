# Bug 31: a peer's queue delays a revocation

Found by a model tester. Cheap re-signs of invalid routes delayed a revocation by over 20 minutes.

**Cause.** The goroutine that applies views also revalidated routes, which waits for each peer's queued batches.

**Fix.** Revalidation has its own goroutine. A revocation waits at most 0.1 cycle for it, and drops unsigned predecessors in a sweep that waits for no peer. A bound on the queue alone would not do, since the peer refills it between chunks.

**Test.** The tester's script, which is not part of the project. `TestRevalidationsThatWaitForAPeerAreMerged` covers only the queue.

**Cost and limits.** One more sweep over a revoked key's routes.

## New keys, ROAs and the stop

With one processor, a ROA still took 52 s instead of 0.03 s to reach another peer's route, and SIGTERM took 10 s.

**Cause.** One goroutine revalidated all peers' routes, and waited for a peer's whole queue before each 1,024 of them. A stop verified that queue too.

**Fix.** The common revalidation waits at most 0.1 cycle in total for one peer. That peer then gets a queue of its own, and the position is reported.
Its input pauses while its routes are revalidated, so its backlog is awaited once and not per 1,024 routes. A reload and the fallback's changes of keys
switch to that pause after the same time. A stopping router discards the queued batches of closed sessions: SIGTERM took 0.09 s.

A queue for every peer from the start was rejected: each would scan the table.

**Tests.** `TestBusyPeerDelaysOnlyTheRevalidationOfItsOwnRoutes` and `TestStoppingRouterDiscardsOnlyTheBatchesOfClosedSessions`.

**Cost and limits.** One more scan per delayed peer, whose later updates waited for it until [bug 315](long-revalidation-delays-withdrawals.md) was fixed. Each flooding peer can cost the others 0.1 cycle per view,
and a reload that changes its policy waits for its backlog.
