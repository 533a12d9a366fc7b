# Many held drains hid dependent routes

A model tester kept routes under 260 draining keys at one router, through a peer that passed on no re-signs. Four drains ended as `timeout` after three cycles, and their routes were lost.

**Cause.** A summary lists at most 256 answers with routes. The others reached the leader as missing answers, and a drain in which no router has reported routes times out.

**Fix.** An awaited router whose summary is full counts as dependent for each probe that the summary omits. That needs no new field, so it covers the caches of earlier releases too.

**Cost.** A drain that such a router really has not answered waits as if it had routes.

**Test.** `TestRoutesBeyondAFullSummaryStillHoldTheirDrains`.
