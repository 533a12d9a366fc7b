# A federation cache chose the host that CAs dial

The threat model admitted it: a cache's heartbeat named the address for [cache tunnels](../cache-tunnel.md), and the CA sent a TLS ClientHello there.

**Fix.** Each replica lists the addresses from which the federation's caches report to it, and the hosts in their certificates. The CA dials only those, at the named port.
A loopback address counts only if the CA reaches that replica over loopback too. Requiring `--host` alone would have ended the tunnels of every existing federation.

**Tests.** `TestCacheChoosesNoHostThatTheReplicaHasNotSeen`, `TestCacheHostsAreTheSourcesAndCertifiedHostsOfFederationCaches`, and the scripts that need a tunnel. No script plays the faulty cache.

**Cost.** One request to each replica for each attempt. A cache that does not listen on the address from which replicas see it, as behind a proxy, needs `tls issue --host` or the CA's `[[cache]]`.
