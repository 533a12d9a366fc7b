# Bug 374: routes stayed advertised after a silent flush of a link's IPv6 routes

A model tester found it by turning IPv6 off on the link of an IGP route, with `net.ipv6.route.skip_notify_on_dev_down = 1`. After 70 s
the kernel still had no route, the backup provider was unused, and the route stayed advertised. Without that sysctl the router used the backup.

**Cause.** The kernel flushes the link's routes without events. The monitor allowed for that only when the link itself was disabled.

**Fix.** With that sysctl, the removal of an IPv6 address from an enabled link makes the router read the kernel's routes again and compare its own.

**Test.** `TestSilentFlushByDisablingIPv6CorrectsForeignAndOwnRoutes`.

**Cost and limits.** With that sysctl, such a removal costs up to three dumps of the routes. A link without any IPv6 address gives no such event.
