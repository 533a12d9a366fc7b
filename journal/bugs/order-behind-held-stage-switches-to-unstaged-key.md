# An order behind a held stage switched to an unstaged key

A model tester gave a second order while a cut-off router held the first one's stage. It waited, and then switched to a key of 0.1 cycle. A foreign router rejected every route for 0.7 cycle.

**Cause.** The waiting order assumed that the other switches after two cycles.

**Fix.** If those have passed, it assumes the latest switch time. No cost.

**Test.** `TestOrderPreemptsOneWhoseStageGateIsHeld`.
