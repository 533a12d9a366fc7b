# Over 16 exempt routers hold an ordered drain

A model tester found it. With 17 exempt routers cut off, an order's drain lasted until its deadline, so the keys stayed valid. With 16 it took a second.

**Cause.** The CA told exempt routers from silent ones by the evidence's list of skipped routers, which names at most 16.

**Fix.** The evidence counts the exempt ones, and names them last. Naming the others first would not have been enough, because the CA cannot know that a leader does so.

**Test.** `TestEvidenceCountsTheExemptRoutersThatItCannotName` and `TestOrderedDrainSkipsUnnamedRoutersOnlyIfAllAreExempt`. The script now revokes after 1 s.

**Cost.** One optional field, `skipped_exempt_count`. A CA of v0.4.0 ignores it. A leader of v0.4.0 omits it, and the drain then waits as before.
