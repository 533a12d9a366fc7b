# A second order discarded a staged key

Found by a model tester who reviewed the fixes of orders and emergencies. The first order's deadline then forced a switch to a key that a foreign router lacked.

**Cause.** It pre-empted the first order like any emergency.

**Fix.** It waits for the switch of an order with an earlier deadline.

**Test.** `TestLaterOrderKeepsTheStagedKeyOfAnEarlierOne`.
