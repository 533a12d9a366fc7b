# An order revoked a router's new key

Found by a model tester. The response to the delivery was lost, and the path stayed down past the deadline. The router went unsigned.

**Cause.** An aborted switch retired every key but the standby, the offered one included.

**Fix.** An order retires only the keys that it covers. The offered key stays active, and a router that turns out to lack it gets the next one.

**Test.** `TestOrderKeepsTheOfferedKeyOfARouterThatStopsAnswering`, `TestOrderKeepsAnActiveKeyThatIsNewerThanIt`, and the model test `TestOrderKeepsTheRoutesOfAScheduledRollover`.

**Cost.** See [the gates of an order](../order-gates.md).
