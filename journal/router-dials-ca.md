# A router dials its CA

## Problem

The CA called each router's `api_listen`. With a hosted CA that is a port on every border router, open to another organization.
The key-delivery protocol (lease first, one call at a time, status and history) has had many bugs fixed, so it had to stay as it is.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| The router long-polls for its next command | A second protocol, with its own ordering and fencing. |
| Spare TCP connections, with TLS and HTTP/1 run backwards inside each | No protocol change, but two connections and four TLS states per router, and each timeout costs a connection. |
| Keys through the cache's RTR session | Caches, also the federation's, would carry private keys. |
| One upgraded mutual TLS connection, on which the CA is the HTTP/2 client | Chosen. Handlers, rules and the link loop are unchanged, and `net/http` has the multiplexing and the pings. |

- **Standbys hold the connection** and close it when their role changes. A refusal would make 6,000 routers poll, or delay them after a takeover.
- **A call waits for a connection only within 2 s** of the CA's start or of a disconnection. Failing at once would make every restart look like
  an unreachable router, and cost an emergency its standby key. Always waiting would delay the revocation for a router that is down.
- **The address was a second factor.** A thief of a router's TLS key had to be at its address too, and now does not. So a connection that still answers
  is never replaced, and the refusal raises an alarm. That detects a copy, and does not stop it: it can win at any reconnection.
- **A copy that wins leaves evidence.** The refusal's alarm ended a minute after the copy had left, and a copy that connected while the router was cut off raised none.
  A router now states a random process identifier and its uptime. If another process with the same key has answered the CA since this one started, both existed at once,
  and the alarm stays until the key is replaced or the CA restarts. Comparing source addresses would raise it behind every NAT pool. 
- **A stopped router leaves evidence too.** That had been listed as having no fix. The data directory now has an identifier and an age, and the same rule applies to it.
  A reinstalled router's directory is younger than its predecessor's last answer, and a restored one keeps its identifier, so neither raises the alarm.
  A directory that returns after another one has run does raise it, such as a volume that was not mounted at one start. To the CA, that is the history of a copied key.
  A chain of process identifiers would also catch a copy of the whole directory, but would raise a critical alarm after every restore. Such a copy has the signing key anyway.

## Numbers

Real processes on loopback, the scenario topology with standby CAs and a 10-minute cycle, 8 cores of a machine with a load of 40 to 110.
Three labs of each kind ran alternately. Each figure is a whole command in ms: the median of 10, or of 4 for the takeover.

| | The CA dials | The router dials |
|---|---|---|
| `rollover start --wait` | 594, 576, 668 | 635, 601, 670 |
| `--emergency --wait` | 207, 220, 124 | 160, 195, 132 |
| `ca takeover`, then that emergency | 255, 345, 259 | 384, 521, 272 |

The takeover is 10 to 180 ms slower, probably for the redial. An earlier series at loads of 70 to 490 was mostly noise: scheduled medians of 202 to 1,069 and
262 to 1,055, emergencies of 223 to 253 and 238 to 326. A connection costs the CA 38 kB of heap and stack and two goroutines, measured with 2,000.

## Wrong guesses

- Repeating a request whose round trip had failed was expected to hide a certificate's renewal. The connection also closed between the headers and
  the body, in one of the first few test runs. An attempt now includes the body.
- The first test of a copied key started the copy just as the router reconnected with new credentials, and the copy won. See above.

## Not built

Reports and key confirmations over this connection would serve routers that have only standard caches. Each CA would become a report forwarder with a
long-poll for probes, which a process with 2,500 CAs cannot afford, and such a router has no attested position to report. A router that can dial its CA
can also name the federation's caches, and a joined one does. The [cache tunnel](cache-tunnel.md) later gave such routers reports without a forwarder.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Routers that dial their CA

A router whose setting `ca` lists the `api_listen` of its CAs needs no inbound management port. It keeps one mutual TLS connection to each,
standbys included, and the active CA sends its usual requests over that. Enrol it with `ca enrol-router NAME --dials-ca`.

| Event | Effect |
|---|---|
| A CA starts or takes over | Routers reconnect within a second. A call waits up to 2 seconds for that, and then fails like a refused connection. |
| A connection is silently lost | The router's pings notice that within 24 seconds. |
| A second process dials with a router's credentials | Whichever has connected first stays while it answers. The CA refuses the other, and raises `router_connected_twice`. |

Such a router is known by its TLS key alone, from any address. If that key has leaked, quarantine the router and revoke its credentials.
