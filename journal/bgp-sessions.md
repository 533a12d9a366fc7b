# BGP sessions: markers and timers

## Problem

The drain gate needs proof that a peer has processed what was sent to it. A withdrawal must also
overtake re-signs, which it cannot do once megabytes of them sit in the peer's receive buffer.

## Options

Only the chosen combination was built; the others were rejected on the reasons given.

| Option | Result |
|---|---|
| TCP acknowledgements (`SIOCOUTQ`) | They show that the next kernel has the bytes. Behind a proxy that is not the peer's kernel, and they do not limit the receive buffer. Kept for standard peers. |
| A small `SO_RCVBUF` | It would also cap a table transfer at one buffer per round trip. |
| A new message type | Packet analyzers would report it as unknown. |
| Markers as ROUTE-REFRESH with private-use SAFIs 241 and 242, behind experimental capability 239 | Chosen. 23 bytes each way. TCP keeps the order, so counting replaces sequence numbers. |

The reader writes an acknowledgement itself if the socket is free, and otherwise leaves it to the
keepalive goroutine. It never blocks on the write side: two routers with full windows would deadlock.

## Timers

- The hold timer is a read deadline. Before it expires, the session tries one more non-blocking read,
  so a busy or paused router does not blame its peer.
- The send hold timer counts eight consecutive checks without a newly acknowledged byte or marker. A
  write deadline would miss a withdrawal that fits in the socket buffer and a writer stopped by marker
  flow control, and would fire after SIGSTOP. This timer needs no keepalives, so it stays on with hold
  time 0.

## Departures from the RFCs

- A new connection replaces an established session at its KEEPALIVE, not at its OPEN (RFC 4724). The
  losing connection of a collision can deliver its OPEN after the winner is established.
- A Cease for collision resolution does not end graceful restart.
- On an inbound connection the local OPEN waits for the remote one, since peers can share an address.

## Codec cost

`go test -bench . ./internal/bgp ./internal/bgpsec` on a shared AMD EPYC, without allocations:

| Operation | ns |
|---|---|
| Parse an UPDATE with five hops and five prefixes | 93 and 134 in two runs |
| Encode it | 54 |
| Parse a five-hop BGPsec_PATH, DER included | 154 |
| Encode it | 136 |
| Digest inputs of all five hops | 118 |

Each older hop's digest input is a suffix of the newest hop's, so one buffer serves every hop.

## Refused capabilities

Some peers answer an unknown capability with NOTIFICATION 2/7 or 2/4. Removing those that its data lists was not built: in
RFC 5492 the list names what the peer requires, and it may be empty. The router steps through three offers instead: all,
all but capability 239, and those that the peer's own OPEN has. A refusal of the last starts again. If the peer's OPEN shows
that an omitted capability is supported, the attempt is repeated with it, so a temporary refusal loses nothing.
