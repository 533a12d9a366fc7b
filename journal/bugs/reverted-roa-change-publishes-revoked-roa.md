# A reverted ROA change published a revoked ROA

Bug 137, found by a model tester.

**How it showed.** While the repository's responses were lost, one reload changed a ROA and the next restored it. The prefix had
no valid ROA from then on.

**Cause.** The signer reused objects from a point that an unacknowledged publication had replaced and revoked.

**Fix.** The signer drops revoked objects before it reuses any, also for retained origins. A prepared set with a revoked object is
refused and prepared again. A read-back that shows added ROAs wakes the signer too.

**Options.** Never reusing the last attempt's objects would restart the signing of a large set at every failure.

**Test.** `TestROAThatAnUnacknowledgedPublicationRevokedIsSignedAgain` fails without either check for revoked objects.

**Cost.** One copy of the CRL's entries per publication; not measured.
