# A recovery started a key's retirement again

The simulator found it (seed 114843049 of `unrestricted`). A scheduled rollover revoked a key, all replicas were rolled back, and every cache was wiped.
The CA returned the revocation within a second, but a restored router still held the key 2.1 cycles after the revocation.

**Cause.** The record's time was that of the certificate's withdrawal in the restored repository, so the 1.5 cycles of retirement began there.

**Fix.** The record of an imported scheduled revocation has the time that its commit states. A cache that returns its record gave that time already.

**Test.** `TestRestoredScheduledRevocationKeepsItsTime`. **Cost.** That time is the member's word, and is the CA's request, which precedes the
acknowledgement. It can only shorten the retirement of the member's own key.

## The router's part

That seed still had the finding: its router reads the rolled-back repository 0.1 s before the CA's push. `knownissues/scripts/disk-rollback-restarts-retirement` showed it on
real processes, at a cycle of 10 s: the revocation returned 21 s after its acknowledgement, and the route stayed in use for 15 s more.

**Cause.** A router counted the retirement from its last read that had the key, if that was later than the record's time on its own wall clock. That protected a router
whose clock is ahead, but a read of a rolled-back repository follows the revocation.

**Fix.** A record's time is the repository's, so the router now measures its age on that clock. Each page of records states the repository's time, and a cache passes it on
with each Revocations PDU. `clock.Remote` continues a reading on the boot clock. The reading lies between the request and its answer, and within that interval the
local wall clock decides. So a paused router or a slow relay does not lengthen the period, and a wrong clock at a cache or router errs by one round trip, or one long-poll of 20 s.
A later version of a record with an earlier time shortens a running period too.

| Other option | Why not |
|---|---|
| The record's time on the router's clock, plus a tolerance | The tolerance comes out of the half cycle that P4 needs, and a clock that is further ahead loses routes. |
| A flag on a returned record | A cache returns a batch that the replicas signed before the rollback. |
| The record's position | A rolled-back repository reaches the same serial again. |

**Tests.** The script, `TestRetirementCountsOnTheRepositorysClock` (clocks five hours off) and `TestEarlierVersionOfARecordEndsTheRetirement`.

**What still rests on the assumption that clocks agree within minutes.** A restarted router uses its own clock for its stored records, and for those of a cache that has not yet read a replica with a leader.
A cache first stated its own time then, and took that of any replica. But a replica that is cut off since its start has no other clock to correct its own, and caches read such replicas in turn.
The time that a CA returns is from its own clock. Behind caches of v0.3.0, which state no time, the previous read remains the lower bound.
