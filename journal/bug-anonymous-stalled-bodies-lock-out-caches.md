# A silent anonymous client kept a replica's file descriptors

Bug 24. A model tester found it. Connections that announced a body and never sent it stayed open, and caches could not connect.

## Cause

net/http discards a body that the handler has ignored, and only handlers that read one set a deadline.

## Fix

Every request body gets a deadline of 30 s on every API server, which a handler can extend. A limit on connections per address was not
added: a connection is anonymous until its handshake ends, and the caches behind a TCP balancer share an address. A client that keeps
opening connections can therefore still use up descriptors.

## Tests

`TestConnectionWithoutItsAnnouncedBodyIsClosed` failed before the fix. The script `anonymous-stalled-bodies-lock-out-caches` passes.

## Cost

None.
