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
| Relay probes and reports through the router's CA | Built later, without a new reporting protocol: see the end. |

**Attempt.** A build treated every key that a standard cache withdraws as retired. The script then passed, but with re-signs after five cycles instead of three
it lost all 100 routes again. It would also keep routes under a stolen key for 1.5 cycles more, so it was discarded.

**Why no fix exists without reports.** The CA receives the same messages whether the re-signs have reached this router or not. If it ever revokes, a longer
delay leaves routes under the key, and if it never does, no key rotates. The router receives the same withdrawal for a retired and for a stolen key, so P4 makes it drop them.

**Narrowed by the relay.** A Pathseal router that names the federation's caches reports through any Pathseal peer, even if it can reach only a standard cache itself.
A Pathseal peer's own routes under the key hold the drain, and that peer sends retired routes unsigned to such a router. What is left needs both:
no Pathseal cache in the router's configuration, and a slow peer of another vendor. The argument above covers that case.

**Fixed where the CA reaches the router.** The [cache tunnel](../cache-tunnel.md) carries its probes and reports, so the drain waits for its routes
([script](../../knownissues/scripts/standard-cache-router-loses-late-resigns-despite-ca)). What is left is another vendor's router, or one from which
no report reaches the repository for two cycles. The open script now cuts the router off from its CA.

**What is proven.** The argument needs a router that no path connects to the repository: it reaches no CA, Pathseal cache or Pathseal peer. Then no finite wait covers every delay.
It does not cover a router whose CA reaches the repository but no cache, or one without a CA that has a Pathseal peer. Either could carry its reports. That is not built,
since a cache that the CA reaches, or a federation cache in the router's configuration, has the same effect.
