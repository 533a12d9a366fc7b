# With a leader on v0.4.0, a finished order hid the alarm of an earlier one

Found by a model tester.

**Symptom.** `health` exited with 0 while ordered keys were valid.

**Cause.** The command relied on a list of earlier orders that such a leader does not send.

**Fix.** It asks by ID for each of the summary's pending orders that the response lacks.

**Test.** `TestPendingOrderIsListedIfTheLeaderOmitsEarlierOrders`.

**Cost.** One request per omitted order.
