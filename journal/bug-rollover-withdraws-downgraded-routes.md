# Open bug 425: a scheduled rollover withdraws a stale router's downgraded routes

A model tester found it in the fix of bug 401, which extends [bug 404](bug-stale-router-withholds-retired-key.md) to a cut-off router that signs. It needs a standard
peer that signs with its own revoked key and passes re-signs on over 1.5 cycles late.

**Cause.** The neighbour's missing keys include retired ones, and downgraded routes hold no drain.

**Not tried yet.** Counting their earlier hops in drain answers. The fix of bug 401 stays, because without it routes under a stolen key stay in use without limit.

The expected-failure test is [its script](../knownissues/scripts/rollover-withdraws-downgraded-routes).
