# A peer passed `max_prefixes` by closing its connection

A model tester found it. All 3,000 signed routes of a customer with a limit of 1,000 were retained and advertised, and its next session was accepted.

**Cause.** Large batches are committed in the background. The limit could only close the session, and the first close reason won.

**Fix.** `Session.CloseWithoutRestart` also replaces a reason that allows graceful restart. The prefix limit, BFD and carrier loss use it, so the log, the retention and the refusal do not depend on the order.
Deferred batches of a session whose routes will be dropped are discarded.

**Test.** `TestFailureAfterAConnectionLossReplacesTheCloseReason`, and `TestPrefixLimitAppliesToRoutesThatAreVerifiedAfterTheConnectionHasEnded`, which fails without the fix.

**Cost.** The log can name a NOTIFICATION that the ended connection could not carry.
