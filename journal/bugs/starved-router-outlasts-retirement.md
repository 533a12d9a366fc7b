# A starved router outlasted the retirement

A model reviewer found it. A scheduled drain skipped a router that had stopped for 3 s. The router then ran too slowly to re-sign within the retirement, and its customer withdrew most of 100,000 routes.

**Fix.** No drain skips a failed router any more. [No skip is safe](../failed-routers.md#why-it-is-off-by-default) under arbitrary starvation.

**Test.** `knownissues/scripts/starved-router-outlasts-retirement`. Cost: a drain waits for BGP's timers again.
