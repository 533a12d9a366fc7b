# Bug 220: two cut-off routers that peer with each other counted as dead

A model tester found it. The two routers of a network lost their caches, and their only other BGPsec peer was a standard router. A scheduled switch went
ahead after two cycles without an alarm, and they withdrew 20 of 20 prefixes.

**Cause.** A silent router was `no_reporting_peer` only if none of its peers was enrolled. But an enrolled peer that is silent too proves nothing.

**Fix.** A silent router counts as dead only if a running router has seen its session end, or if no chain of other such routers leads from it to a peer that
cannot report. Otherwise it is unprotected, and the gate waits for 144 cycles after the key's publication.

**Test.** `TestSilentRouterIsUnprotectedIfItsEnrolledPeersAreSilentToo`.

**Cost.** Such a group of routers that really dies delays a new key by up to 144 cycles.

**Open.** A router that loses its caches and its sessions with all reporting routers, but keeps a standard peer, still counts as dead
([script](../../knownissues/scripts/router-without-reporting-session-counts-as-dead)). The reports are the same as for a router that has crashed. The first
version of the fix took every silent router with a standard BGPsec peer for unprotected. It was dropped, because the crash of any such router then holds
every new key for a day, while the black-box case `cut_off_reflector_outlives_the_other` requires that rollover to finish. It would also not protect a
standby that is older than 144 cycles, as in [bug 76](overridden-drain-drops-routes.md).
