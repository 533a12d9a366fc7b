# A silent anonymous client kept a replica's file descriptors

Bug 24. A model tester found it. Connections that announced a body and never sent it stayed open, and caches could not connect.

## Cause

net/http discards a body that the handler has ignored, and only handlers that read one set a deadline.

## Fix

Every request body gets a deadline of 30 s on every API server, which a handler can extend. A server's connections take at most three
quarters of the process's descriptors. Beyond that, a new one replaces the oldest of the address that has the most. A fixed limit per
address was rejected: a connection is anonymous until its handshake ends, and the caches behind a TCP balancer share an address.

## Tests

`TestConnectionWithoutItsAnnouncedBodyIsClosed` and `TestConnectionsOfOneAddressDisplaceOnlyItsOwn` failed before the fix. The script `anonymous-stalled-bodies-lock-out-caches` passes.

## Cost

At the limit, the clients that share an address with the cause lose connections too, and have to reconnect.
