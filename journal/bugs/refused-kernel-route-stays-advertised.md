# Bug 261: a route that the kernel refused stayed advertised

A model tester found it by turning IPv6 off on a link. The kernel had no route, and the backup provider was unused.

**Cause.** Selection never learned of a refusal.

**Fix.** After a refusal the writer probes the gateway, by replacing a route that does not exist: the kernel checks the gateway first, and
changes nothing. While the probe fails, the gateway's next hops are unresolvable. It is repeated after each network change and every 30 s,
so no route flaps.

**Test.** `TestNextHopIsUnresolvableWhileTheKernelRefusesItsGateway`, and both variants of the tester's script.

**Cost.** One request for each refused gateway of a batch. By the code, a router with `kernel_table` and without `CAP_NET_ADMIN` now
advertises no learned route.

## The refusal of one prefix

No peer was found to trigger it. A provider announced 20 special or local prefixes, and 20 that had a foreign route with the router's metric, of ten
kinds in both families. The kernel had all 32 that the router advertised. A lack of memory or a full table in a switch chip can still cause it; neither was tried.

**Fix.** A first refusal is retried after 1 s. After a second the prefix is *unforwarded*: it stays selected, so that it is retried, and is withdrawn
from all peers until a write succeeds. Withdrawing at the first refusal was rejected, because a link that fails between selection and the write
would then flap routes that have a backup. Making the route unusable would select the next one, which a full table refuses too. A refused blackhole stays
advertised, since the peers can still discard its traffic.

**Tests.** `TestPrefixIsUnforwardedFromItsSecondRefusalUntilTheKernelAcceptsIt` has a real refusal, of an IPv6 route through an IPv4 gateway.
`TestUnforwardedPrefixIsWithdrawnUntilItIsForwardedAgain` covers the sender. No test joins the two in a process.
