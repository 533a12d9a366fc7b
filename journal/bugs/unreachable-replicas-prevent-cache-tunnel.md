# Unreachable replicas prevent a cache tunnel

A model tester found it. A CA reached a majority of the replicas, but not the two to which the federation's caches report. It opened no tunnel, and a drain lost 100 of 100 routes.

**Cause.** Since [an earlier fix](federation-cache-chooses-dialled-address.md), a CA dials only hosts that a replica has seen, and each replica listed only its own.

**Fix.** If no listed address works, the CA has the replicas ask each other. Passing each cache's source to the leader would have changed the stream of reports.

**Tests.** The script, and `TestReplicaListsTheCacheHostsThatOtherReplicasHaveSeen`.

**Cost.** A new path, `GET /v1/cache-hosts/peers`. A failing attempt takes 25 more requests with five replicas. In this fault, the tunnel opens up to one call timeout and a second later.
