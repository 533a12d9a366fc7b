# A third order switched to an unstaged key

A model tester gave three orders, at 0, 0.8 and 1.7 cycles. The first deadline forced a switch to a key of 0.5 cycle, and a foreign router rejected every route for 0.35 cycle.

**Cause.** The choice between waiting and pre-empting used the running order's deadline, although the key had that of an earlier one.

**Fix.** It uses the deadline and the latest switch time that the stage itself uses. No cost.

**Test.** `TestThirdOrderWaitsForTheSwitchThatTheFirstDeadlineForces`.
