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

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Renewal

Certificates renew themselves, without a setting or a restart. BGP and RTR sessions stay up; a router that dials its CA reconnects to it.

| Certificate | First lifetime | Of a renewal | Renewed with this much left | Alarm with this much left |
|---|---|---|---|---|
| A node's | 1 year | 180 days | 120 days | `tls_certificate_expiring` at the node, 30 days |
| An operator's or viewer's | 1 year | 180 days | 120 days, by the next command | `tls_operator_expiring` at the active CA, 30 days |
| A member's RPKI certificate | 18 months | 18 months | 13.5 months | `ca_certificate_expiring`, and `member_certificate_expiring` at the trust anchor, 60 days |
| A member's TLS authority | 5 years | 5 years | with the RPKI certificate | `tls_certificate_expiring` at its nodes, 30 days |

A renewal changes only the expiry and the serial number. The key stays, so replace one with `tls issue`. The network's active CA
renews a node or an operator, and the trust anchor a membership. The request uses connections that are already allowed:

| Holder | Sends its request to | Keeps the renewal in |
|---|---|---|
| A replica, cache or CA | The replicas, where the CA collects it | `tls-renewed.pem` in its data directory |
| A router | Its Pathseal caches, also through the relay, and the CAs that it dials | The same |
| A membership, from each of its CAs, hosted ones too | The replicas | `tls-authority.json` and `certificate_file` |
| An operator or viewer | A CA in `--server`, beside the command, which ends up to 2 s later | `cert.pem` |

A node never writes its `[tls]` files. They can be read-only or managed by another program, and `cert_file` may expire while its renewal is valid.
New files from `tls issue` take effect within a second, and replace the renewal.

`tls list` has one row per key, which is `valid`, `expiring`, `expired` or `revoked`. The CA keeps that list in its log, so a
standby has it too. It enters a certificate from `tls issue` there within a cycle, if it runs on that authority directory.

| Option | Effect |
|---|---|
| `tls issue --lifetime 720h` | The certificate and each renewal last that long, from 2 minutes to a year. It is renewed with two thirds left, and the alarm needs less than a sixth. A replica's must last several cycles. |
| `tls issue --no-renewal` | The certificate expires. Use it for temporary access, and where a lost copy must not stay usable. |
| `federation certify --lifetime`, `federation renew --lifetime` | The same for both certificates of a membership, from ten cycles. It never shortens an RPKI certificate. |

## Replacing the root

`replace-tls-root --finish` saw only members and the federation's nodes, so it cut off every joined host that had not joined again.

| Option | Outcome |
|---|---|
| A renewal carries the new root | Rejected by reasoning. A node trusts the successor that its own chain confirms. Whoever has the old root can certify the member's key under a second successor and answer the renewal with that, so the replacement would fail in the case for which it exists. The member's key would have to sign the new root, and a node would have to write `ca_file`. |
| Compare issue times with the member's new certificate | Wrong for a leaf that is issued between `federation renew` and `member install` |
| **Record the new root with each leaf's first chain, and have `--finish` read the members' logs** | It names the holders that remain. `--force` exists so that no member can keep a leaked root in use. |
