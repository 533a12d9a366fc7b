# One late failed call skipped an emergency's switch

Found by a model tester. The router restarted for 3 s, or hung for 14 s, at the end of the stage. Its key was revoked at once, and 20 of 20 routes were withdrawn.

**Cause.** Both contact timeouts counted from the emergency's start at the latest.

**Fix.** They count from the router's failure. The drain gives up the time that this takes, so the limit of 0.6 cycle holds.

**Test.** `TestEmergencyRetriesARouterThatFailsAtTheEndOfItsStage`.

**Cost.** None.
