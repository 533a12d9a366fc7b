# Bug 436: a throw route hid a next hop

A model tester found it with a `throw` route for a connected subnet in `kernel_table`. After a restart, the routes through that subnet were never selected.

**Cause.** The resolution took a throw route for an unreachable one, although it only ends the lookup in its own table.

**Fix.** The lookup continues in the other table. Shorter BGP routes stay hidden, as before.

**Test.** `TestThrowRouteEndsTheLookupOnlyInItsTable`, and the tester's script.

**Cost.** None.
