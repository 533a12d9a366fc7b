# A router without a key waited at the stage gate

Bug 70, found by a model tester.

**How it showed.** A router whose key was revoked or lost while its scheduled rollover waited with `no_fallback` got none for up
to 144 cycles.

**Cause.** The gate tested the rollover's `OldSKI`, which is set once at its start.

**Fix.** It tests whether the key that the router last reported is unrevoked and has the router's ASN.

**Options.** A recovery rollover that pre-empts the waiting one would end an operator's request as `preempted`.

**Test.** `TestStageGateStopsWaitingForTheFallbackOnceTheRouterHasNoUsableKey`. The simulation's invariant used `OldSKI` too, and
failed at seeds 99 and 315. It now asks the simulated router and repository whether the router holds a published key.

**Cost.** As for any replacement of a lost key, a router that is cut off for two cycles may lack the new key.
