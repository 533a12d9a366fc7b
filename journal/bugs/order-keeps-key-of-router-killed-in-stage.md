# An order kept a dead router's key until the deadline

Found by a model tester. The router was killed between the last poll and the switch.

**Cause.** In the phase `switch` the order waited for the router, to spare the offered key, and drained nothing.

**Fix.** It drains the earlier keys after the contact timeout, and [keeps the offered one](order-revokes-new-key-after-lost-response.md).

**Test.** `TestOrderKeepsTheOfferedKeyOfARouterThatStopsAnswering`.

**Cost.** None.
