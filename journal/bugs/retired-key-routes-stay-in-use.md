# Bug 38: routes under a retired key stay in use

Found by a model tester. They were still in use after 16 cycles.

**Cause.** The request for unsigned routes was repeated after each recheck, and signed routes kept their unsigned predecessors.

**Fix.** Both end 1.5 cycles after the revocation. A peer's own key stays requestable, since it may send any route unsigned.

**Test.** `TestRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation`, `TestStandardPeersRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation`.

**Cost and limits.** Routes that a peer has not replaced by then are lost: the two cycles come first.
