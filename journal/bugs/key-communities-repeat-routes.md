# Key communities repeated unchanged routes

The rounds of the black box, run by a model tester, recorded thousands of unsigned UPDATEs that changed nothing ([the runs](../final-checks.md)).

**Cause.** A sender noted that a route had carried key communities, but not that it had since been sent without them. So it repeated the route when its own outage ended.
During an outage it also repeated a BGPsec peer's unsigned routes at each of its own re-signs.

**Fix.** The sender tracks whether the last UPDATE had path keys. It sends an unchanged route only if that differs now, or if the route was re-signed upstream.

**What no design removes.** The check forbids every unsigned UPDATE in a repository outage. A router whose caches cannot read the repository gets the same answers whether that is down, or has just revoked a key
which a fresh router behind a legacy one knows. P4 needs an UPDATE in the second case, so there is one in the first. The rounds count those UPDATEs as an expected failure: an unsigned route with the same path and other
key communities, in one of the three intervals that age views. A repeated UPDATE still fails, which a corrupted record shows.

**Runs.** The packed and the mixed round of seed 964224949, in which a similar check had rejected 8,932 and 6,832 UPDATEs, now have no violation of it, and 87,048 and 71,632 expected failures. The mixed one passed. The packed one, and a BGPsec one of that seed, failed only "P4 RTR data is under
two cycles old": at the end of a quorum loss, a stale cache answered a Reset Query with its old data. That is not fixed. A packed round of seed 1525047451 ended early, because the checker read the origin's key while an emergency had stopped it.

**Test.** `TestKeyCommunitiesRepeatNoUnchangedRoute`.
