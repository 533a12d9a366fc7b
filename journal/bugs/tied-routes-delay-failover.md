# Bug 317: changes to tied kernel routes hid a link failure for over 20 s

A model tester found it with 300,000 BGP routes and 150 replaced IGP routes. It was a regression of the fix of bug 267.

**Cause.** Each such change made the monitor dump all kernel routes, and link events waited behind them in one socket.

**Fix.** The monitor applies the queued events first, for at most 1 s, and reports failed links at once. One dump then serves them all.
This holds for the other causes of a dump too.

**Test.** `TestQueuedChangesOfTiedRoutesDoNotDelayALinkFailure`. The tester's script measured 0.0 s.

**Cost and limits.** A link event still waits for a dump in progress. A prefix that was tied once keeps causing dumps when it changes.
