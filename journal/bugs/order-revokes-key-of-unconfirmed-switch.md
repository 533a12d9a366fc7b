# An order revoked the key to which an external router had just switched

Found by a model tester. The order arrived before `rollover confirm`, and 20 of 20 routes were withdrawn.

**Cause.** Like any emergency, it revoked an external router's next key at once.

**Fix.** An order drains that key, and the standby of such a router. The late confirmation still records the activation.

**Test.** `TestOrderDrainsTheNextKeyOfAnExternalRouter`.

**Cost.** See [the gates of an order](../order-gates.md).
