# Bug 266: a provider's second session counted as no progress

A model tester found it. The restarted router sent End-of-RIB with no routes at the instant at which the provider returned.

**Cause.** Only a new maximum of the session count or the route count was progress.

**Fix.** Until the wait for sessions ends, each new session is progress, and a change of sessions resets the maximum of the route count.
Retained routes are not counted, so a table that replaces them grows.

**Test.** `TestEndOfRIBFollowsEveryTableThatStartsWithinTheRetention`, which is seeded.

**Cost.** A flapping peer can delay End-of-RIB for 1.5 restart times.
