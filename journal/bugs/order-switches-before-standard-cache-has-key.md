# An order switched before a standard cache had the key

Found by a model tester. Behind StayRTR, a peer's routes had an unknown key for 0.8 cycle, without any fault.

**Cause.** The order had an emergency's stage of 0.1 cycle.

**Fix.** It has the scheduled stage, which only the deadline shortens.

**Test.** `TestOrderHasTheFixedWaitsOfAScheduledRolloverUntilItsDeadline`, `TestOrderWaitsForACutOffRouterUntilJustBeforeTheSigningStop`.

**Cost.** See [the gates of an order](../order-gates.md).
