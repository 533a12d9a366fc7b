# A repeated order replaced every key again

Found by a model tester. The command was interrupted while a stopped router held the purge.

**Cause.** The trust anchor took an order without keys left for finished, unlike `--wait`, and compared only with the latest order.

**Fix.** It follows the latest order with the same arguments until `--wait` would end.

**Test.** `TestRepeatedOrderFollowsThePurgeAndAnEarlierOrder`.

**Cost.** None.
