# Bug 73: a router behind a standard cache loses late re-signs (partly fixed)

A model tester found it. Such a router lost 100 routes whose re-signs took three cycles, and the drain said `complete`.

**Cause.** Probes and reports travel through Pathseal caches, so this router gives no evidence and gets a fixed two cycles.

**Fix.** A scheduled drain is `unconfirmed` while any router cannot report. The test is `TestScheduledDrainIsUnconfirmedWhileARouterCannotReport`.

**Cost.** A federation with such a router, or an external one, sees `unconfirmed` and no re-sign time on every scheduled rollover's summary line.

**What remains.** The loss: [the script](../../knownissues/scripts/standard-cache-router-loses-late-resigns).

| Option | Result |
|---|---|
| Keep the routes unsigned after the revocation | Rejected: standard RTR does not say that a revocation was scheduled, and the cache may already have used P4's two cycles. |
| A longer fixed wait | Rejected: it only moves the limit. |
| Relay probes and reports through the router's CA | It would fix this for Pathseal routers. Not built: it needs a new protocol between router, CA and repository. |

**Attempt.** A build treated every key that a standard cache withdraws as retired. The script then passed, but with re-signs after five cycles instead of three
it lost all 100 routes again. It would also keep routes under a stolen key for 1.5 cycles more, so it was discarded.

**Why no fix exists without reports.** The CA receives the same messages whether the re-signs have reached this router or not. If it ever revokes, a longer
delay leaves routes under the key, and if it never does, no key rotates. The router receives the same withdrawal for a retired and for a stolen key, so P4 makes it drop them.

**Narrowed by the relay.** A Pathseal router that names the federation's caches reports through any Pathseal peer, even if it can reach only a standard cache itself.
A Pathseal peer's own routes under the key hold the drain, and that peer sends retired routes unsigned to such a router. What is left needs both:
no Pathseal cache in the router's configuration, and a slow peer of another vendor. The argument above covers that case.

**The limit of that argument.** It holds for another vendor's router, and for a Pathseal router that its CA cannot reach during the drain. The script's router is reachable, so reports
through its CA would fix that run. They are not built, since naming a federation cache gives the same with the existing protocol.
