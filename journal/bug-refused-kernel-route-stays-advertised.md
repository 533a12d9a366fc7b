# Bug 261: a route that the kernel refused stayed advertised

A model tester found it by turning IPv6 off on a link. The kernel had no route, and the backup provider was unused.

**Cause.** Selection never learned of a refusal.

**Fix.** After a refusal the writer probes the gateway, by replacing a route that does not exist: the kernel checks the gateway first, and
changes nothing. While the probe fails, the gateway's next hops are unresolvable. It is repeated after each network change and every 30 s,
so no route flaps. A refusal of one prefix, or a lack of memory, still only raises `kernel_routes_refused`.

**Test.** `TestNextHopIsUnresolvableWhileTheKernelRefusesItsGateway`, and both variants of the tester's script.

**Cost.** One request for each refused gateway of a batch. By the code, a router with `kernel_table` and without `CAP_NET_ADMIN` now
advertises no learned route.

**Remainder, not shown.** No trigger was found for the refusal of one prefix. A provider announced 20 special or local prefixes, and 20 that had
a foreign route with the router's metric, of ten kinds in both families. The kernel had all 32 that the router advertised. A lack of memory was not tried.
For such a refusal the manual promises the alarm and a retry every 30 s, not a withdrawal, so it is not listed as a known issue.
