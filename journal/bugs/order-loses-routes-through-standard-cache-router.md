# An order lost routes through a router behind a standard cache

Found by a model tester. The transit router lacked the new keys, kept the origin's previous routes, and signed them after their key's revocation. 2,000 of 2,000 prefixes were withdrawn.

**Cause.** The stage and the drain lasted 0.1 cycle each in an island of unknown extent.

**Fix.** Both have the scheduled waits.

**Test.** `TestOrderHasTheFixedWaitsOfAScheduledRolloverUntilItsDeadline`.

**Cost.** See [the gates of an order](../order-gates.md).
