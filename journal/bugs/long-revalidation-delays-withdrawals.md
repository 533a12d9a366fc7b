# Bug 315: a long revalidation stopped all input of an honest peer

A model tester found it with 300,000 routes and a cycle of 5 s: a withdrawal took 2.3 s, or 4.7 s after a reload. The regression was never released.

**Cause.** Once a peer's revalidation exceeded 0.1 cycle, its input was paused for the whole remaining scan, even if it had queued nothing.

**Fix.** Input proceeds between chunks of 1,024 routes. It stays paused only while the waits for the peer's batches exceed 0.1 cycle plus the time of the
revalidation's own work. Leaving that work out of the first timeout was rejected: a peer with costly routes would delay the other peers' revalidation.

**Test.** `TestDelayedRevalidationPausesInputOnlyAfterItsWaitBudget`. The tester's script measured 0.10 s and 0.13 s.

**Cost.** The revalidation of a flooding peer's own routes can take twice as long, plus 0.1 cycle.
