# Bug 321: a nexthop group hid a gateway that the kernel refuses

A model tester found it by turning IPv6 off on the primary link of 3,000 routes. They stayed advertised, their backup was unused, and there was no alarm.

**Cause.** The kernel keeps the group and its routes, so no write was refused, and only refused writes led to a probe (bug 261).

**Fix.** The writer also probes the gateways of its groups, 1 s after a network change and every 30 s. A changed result starts a scan for backups.

**Test.** `TestRefusedGatewayOfANexthopGroupIsDetectedWithoutAWrite`, and both variants of the tester's script.

**Cost.** One request for each distinct gateway of a group, so at most 510 each time.
