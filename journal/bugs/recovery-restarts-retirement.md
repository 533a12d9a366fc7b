# A recovery started a key's retirement again

The simulator found it (seed 114843049 of `unrestricted`). A scheduled rollover revoked a key, all replicas were rolled back, and every cache was wiped.
The CA returned the revocation within a second, but a restored router used routes under the key for 2.1 cycles after the revocation, and would have for 2.6.

**Cause.** The record's time was that of the certificate's withdrawal in the restored repository, so the 1.5 cycles of retirement began there.

**Fix.** The record of an imported scheduled revocation has the time that its commit states. A cache that returns its record gave that time already.

**Test.** `TestRestoredScheduledRevocationKeepsItsTime`. **Cost.** That time is the member's word, and is the CA's request, which precedes the
acknowledgement. It can only shorten the retirement of the member's own key.
