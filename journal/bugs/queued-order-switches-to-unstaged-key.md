# A queued order switched to an unstaged key

The same tester gave two orders 0.1 cycle apart. The second waited for the first one's switch, and its own deadline then forced a switch to a key of 0.3 cycle. A foreign router rejected every route for half a cycle.

**Cause.** An order waited for any with an earlier deadline, by however little.

**Fix.** It waits only if that leaves the longer stage.

**Remainder.** With the default deadline, a second order after about one cycle stages its key for 1.2 cycles either way, and then overrides the gate.

**Test.** `TestOrderThatCloselyFollowsAnotherStagesItsKeyForTwoCycles`.
