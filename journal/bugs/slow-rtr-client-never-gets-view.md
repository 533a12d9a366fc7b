# A slow RTR client never gets the view

A model tester found it. A client that read 1,000 of 400,000 payloads a second was disconnected after 195,381. A BMP station that read 4 KB a second was disconnected after two minutes.

**Cause.** Each write had a deadline. The kernel wakes a blocked writer only when a third of the send buffer is free, and that buffer grows to 4 MB.

**Fix.** `host.WriteWithIdleTimeout` fails a write only when the peer's TCP has acknowledged nothing for the timeout. A timer checks that, so it also works below TLS, which cannot resume after a deadline.
Without a socket of its own, each 16 KiB counts as progress. `TCP_NOTSENT_LOWAT` would only have lowered the least rate, and needs a call at every place that opens a socket.

| Writer | Result |
|---|---|
| RTR in both directions, BMP | Use the function. |
| The cache tunnel | Uses it. Its requests of 256 KiB also had 30 s each, so they now start at 16 KiB and follow the link's speed. |
| Authenticated RRDP, the ledger's summary | Use it in steps of 16 KiB. The summary had five minutes in all. An anonymous download still has, on purpose. |
| BGP | The send hold timer already follows acknowledgements. The last NOTIFICATION [did not](stalled-peer-misses-cease.md). |
| The relay's tunnels | They have no write deadline. |

**Test.** `TestWriteToASocketTimesOutOnlyWithoutAcknowledgements`, `TestWriteToAPipeTimesOutOnlyWithoutReads`, `TestTunnelAdaptsItsRequestsToTheLinkSpeed`, and both scripts.

**Cost.** A timer for each write. A peer that stops reading is disconnected up to an eighth of the timeout later. A new cache tunnel needs four round trips to reach its full request size.
