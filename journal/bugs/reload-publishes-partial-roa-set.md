# A wider ROA was preceded by a set with neither ROA

Bug 107, found by a model tester.

**How it showed.** One reload with a new certificate and a wider ROA made the route origin-invalid for one serial, or for as long
as the trust anchor was down.

**Cause.** The signer filtered the new set by the certificate of the last read-back, and dropped the old payload although it
withheld its replacement.

**Fix.** A changed set that seems uncovered waits for one read-back. If payloads are still uncovered, the published ones that
overlap them stay.

**Options.** Holding the whole change would let one uncovered prefix block every other change, and the withdrawals that a prefix
removal waits for.

**Test.** `TestROAStaysUntilItsReplacementIsCovered`.

**Cost.** A removed ROA stays while the configuration has an uncovered one that overlaps it, under `roas_not_covered`.
