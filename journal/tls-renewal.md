# Renewing TLS certificates and memberships

## Problem

A federation of 420 members had about 1,850 certificates to renew by hand each year, and an RPKI certificate per member every 18 months.
No node knew its CA's address, the units' sandbox makes `/etc` read-only, and a CA can be restored from before a revocation.

## What a renewal is

These were compared by reasoning.

| Option | For | Against |
|---|---|---|
| A new key each time | A thief must renew on its own, which leaves a trace | Two files to replace atomically; a private key in the data directory; a lost disk loses the identity; an open session cannot carry the change |
| **The same key, subject and NotBefore, with a later expiry** | Public data that anyone can relay, store or return. An existing subject entry covers every renewal, also at v0.3.0, and also one by a CA that does not know of the revocation. | A copied key is invisible, and lasts until it is revoked |

A member's CRL drops an entry after a year. With one-year renewals, a revocation that was published two hours late would end before the
certificate that it covers. Renewals of leaves therefore last 180 days, and the CA reads the revocations from a quorum first.

The lifetime is stated in the certificate's subject. A setting of the CA would have to be equal on every host, and in every backup.

## How the request travels

| Option | Outcome |
|---|---|
| A setting with the CA's address | Rejected: existing deployments would not renew, and members cannot reach the trust anchor at all |
| The CA pushes to its routers | Rejected: it knows neither caches nor routers that do not sign |
| A Raft entry per request | Rejected: the holder repeats its request, so nothing needs to be durable |
| **A queue in each replica's memory** | The holder posts to all replicas; the answer to the CA's lease request, which it sends anyway, says that something waits. A router posts through its cache's RTR port. |

The request is signed by the holder's key and sent without a client certificate, because the stored certificate may have expired.
An expired one is accepted while the CA's log has a valid renewal of the same key. That record also gives `tls list` and the operators' alarm to a standby.

## Where it is kept

Writing `cert_file` fails under the units, races with `tls issue`, and is undone by configuration management. A node writes only its data directory.
The price is that a wiped node needs its CA. For replicas that was a deadlock, since a cold start waits for all five and no CA works without them:
each now stores the others' chains.

## Wrong guesses

- Leaves and their authority were due at the same share of their lifetime. A leaf cannot outlast its authority, so in a first run of five
  two-minute lifetimes every member's node had 14 useless answers. An issuer is now due at three quarters, and a leaf at two thirds.
- The trust anchor retained the origins of every member with a short certificate, because its margin was a seventh of the manifest's lifetime.
- With operators in the federation's log, an intruder's operator held `replace-tls-root --finish`. An existing test found it.
- RTR sessions end when the certificate of their handshake expires, so each side now sends its renewed chain in a PDU. An HTTP server
  closes a connection that predates its certificate, after the response. A router that dials its CA reconnects.

## Measured

Two networks with `lab init --certificate-lifetime 2m`, for ten minutes on real processes, one run each on a loaded machine: with standbys and
dialling routers, with hosted CAs (both at a cycle of 10 s), and at the default cycle, where only the TLS certificates are short. No node logged
a warning, raised an alarm or reset a BGP or RTR session, and the audits passed. `tls list` took 17 to 23 ms, and 33 and 36 ms when it also renewed
the operator's certificate. A v0.3.0 command worked with renewed certificates on both sides. Nothing was measured at the federation's full size,
where members that were admitted together are also due together.

## Viewers and the record of writes

Rules per route would have left each new endpoint to its author. The mux treats every method but GET and HEAD as a write, before routing,
and seven POST paths of the repository are declared as queries. Logging bodies was rejected, since they carry keys and tokens; a handler adds what is safe.
