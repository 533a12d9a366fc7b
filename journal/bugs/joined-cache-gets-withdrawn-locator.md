# A joining cache got the withdrawn trust anchor locator

Found by a model tester.

**Symptom.** After the trust anchor's key rollover, a hosted member's new cache raised `trust_anchor_replaced`.

**Cause.** The CA handed out the locator of the member's admission.

**Fix.** It follows the repository's verified successions from that locator, as a cache does, and hands out the last key's.

**Test.** `TestJoinedCacheGetsTheCurrentLocator`.

**Cost.** One more read of the repository in a cache's join.
