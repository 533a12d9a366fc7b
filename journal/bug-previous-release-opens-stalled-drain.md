# Bug 307: nodes of v0.2.0 opened a stalled drain

A model tester found it. In the set-up of [bug 254](bug-stalled-drain-revokes-key-in-use.md), 20 of 20 prefixes were still withdrawn without
`--allow-fallback` if the stalled peer's neighbour, or any one of its caches, ran v0.2.0.

**Cause.** `KeepsSignatures` is a prohibition that v0.2.0 lacks. Its caches relay probes without it, and a router acts on the union of its caches' probes.

**Fix, for caches.** The RTR client sets the flag on each probe of a `pathseal-rtr/2` session. The wire format is unchanged.

**Test.** `TestProbesOfAPreviousReleaseCacheKeepSignatures`.

**Cost.** An upgraded router whose caches all run v0.2.0 never ends a stalled drain, as the upgrade guide already said.

**Open, for a v0.2.0 router** (`previous-release-router-opens-stalled-drain`). It asks for unsigned routes on any scheduled probe, and then reports
the same zero as after a re-sign. These options were judged from its source, and not built:

| Option | Objection |
|---|---|
| Send it scheduled probes as emergencies, for which it does not ask | It prioritises only 8 networks, so real emergencies lose their priority. For any further network, its zero no longer covers queued re-signs. |
| Hold each drain that took a cycle while a router has no details | That also holds every slow but complete drain, and any beside a dead router, until an operator acts. |
| Hold while `StalledCount` is positive | That router sends no details, so the count stays zero. |

By their source, a leader and a cache that are both of 8d20c4c also allow the fallback without asking the gate. That was not run.
