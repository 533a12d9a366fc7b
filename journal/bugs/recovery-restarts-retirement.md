# A recovery started a key's retirement again

The simulator found it (seed 114843049 of `unrestricted`). A scheduled rollover revoked a key, all replicas were rolled back, and every cache was wiped.
The CA returned the revocation within a second, but a restored router still held the key 2.1 cycles after the revocation.

**Cause.** The record's time was that of the certificate's withdrawal in the restored repository, so the 1.5 cycles of retirement began there.

**Fix.** The record of an imported scheduled revocation has the time that its commit states. A cache that returns its record gave that time already.

**Test.** `TestRestoredScheduledRevocationKeepsItsTime`. **Cost.** That time is the member's word, and is the CA's request, which precedes the
acknowledgement. It can only shorten the retirement of the member's own key.

**Left.** That seed still has the finding: its router reads the rolled-back repository 0.1 s before the CA's push. A router counts the retirement from its last read that
had the key, whatever the wall clocks say, so that a wrong clock loses no route. P4's exception for a lost revocation ends when a holder returns it, so this is a known issue. If the router starts 7 s later, the
scenario fails without the fix and passes with it.

`knownissues/scripts/disk-rollback-restarts-retirement` shows it on real processes, at a cycle of 10 s: the revocation returned 21 s after its acknowledgement, and the
route stayed in use for 15 s more. So P4's two cycles hold from the revocation's return, not from its acknowledgement. A key that an emergency has revoked is never retired.
