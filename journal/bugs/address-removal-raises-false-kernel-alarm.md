# Bug 402: address removals raised a false `kernel_routes_differ`

A model tester found this regression of [bug 374](silent-ipv6-flush-keeps-routes.md), by removing an unrelated IPv6 address every 2 s
while another program changed its own routes.

**Cause.** Each removal started a comparison. An IPv6 dump skips routes under concurrent changes, and those counted as repairs.

**Fix.** A comparison that only an address removal has started writes the missing routes, but counts no repair.

**Test.** `TestComparisonAfterOnlyAnAddressRemovalCountsNoRepair`, and the tester's script.

**Cost.** Another program's change within 0.1 s of such a comparison's end can be repaired without being counted.
