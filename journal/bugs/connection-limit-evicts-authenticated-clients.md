# Anonymous connections evicted those of nodes

Bug 217, a regression of the fix of bug 24. A model tester found it: at a replica's connection limit, idle connections from many addresses
closed those of CAs, caches and replicas, and an emergency took over 10 s.

Cause: the limit evicted from the address with the most connections, and every real node has several.

Fix: a connection counts as authenticated from its first request under a client certificate. Anonymous ones are evicted first, and the oldest
among addresses with equally many. They keep a quarter of the limit, or else authenticated clients could keep new ones from completing a handshake.

Test: `TestAnonymousConnectionsOfManyAddressesDisplaceNoAuthenticatedOne`. Cost: a lock and a search among one address's anonymous connections
each time that an authenticated connection becomes active.
