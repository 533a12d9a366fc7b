# Open bug 425: a scheduled rollover withdraws a stale router's downgraded routes

A model tester found it in the fix of bug 401, which extends [bug 404](stale-router-withholds-retired-key.md) to a cut-off router that signs. It needs a standard
peer that signs with its own revoked key and passes re-signs on over 1.5 cycles late.

**Cause.** The neighbour's missing keys include retired ones, and downgraded routes hold no drain.

Their earlier hops do count in the stale router's own drain answer, but no cache receives that.

**Attempt.** The stale router listed the keys of those routes as its stale keys, and the neighbour answered a scheduled probe with a route while a peer listed the key.
The script passed, and the drain ended after the re-sign. But the same message carries the whole view of a router that does not sign. Behind one of those, a drain
whose re-signs were prompt had not ended after six cycles, and any peer could hold any drain with an unverified list. Telling the two lists apart and authenticating
them needs a new message, so the change was dropped.

**It is a regression that stays.** The fix of bug 401 stays, because without it routes under a stolen key stay in use without limit.

**Fixed** by [rejecting a peer's own revoked key](../one-fallback.md): such routes no longer exist.
