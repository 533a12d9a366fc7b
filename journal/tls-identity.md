# TLS identity

## Problem

420 independent networks need mutual TLS on every channel. No private key may leave its network, a
member must add a router without asking the federation, and no member may act as another.

## Options

These were compared by reasoning; nothing was timed.

| Option | Outcome |
|---|---|
| The federation issues every leaf | Rejected: each router enrolment and each leaked operator key would wait for another organization. |
| Reuse the RPKI tree | Rejected: RFC 6487 certificates carry critical resource extensions that TLS stacks refuse, and a cache would need a view before it could authenticate the repository. |
| One root, one name-constrained intermediate per member | Chosen. `crypto/x509` enforces the constraint, and the daemons only parse one URI. |

Clients check the identity URI and not the host name, because the lab puts a TCP proxy on every
connection. Replicas also carry DNS and IP names for standard validators. Constraining only URIs
would have let a member certify those, so an intermediate excludes all addresses and permits only
names under `asN.invalid`. A URI constraint also admits subdomains such as `federation.as64500`,
so the parser accepts only the canonical form of an identity.

## Revocation

A CRL is appended to the `ca_file`. Nodes reread their three files on use, at most once a second, so
an idle node has no watcher or timer for them. The HTTP API checks the CRL on each request as well
as at the handshake.

The CRL is copied by the operator. Publishing it through the repository was rejected, because the
repository connection would then depend on data fetched over it. The urgent part of a member's
revocation, its router keys and its right to publish, does not depend on this CRL.

## A wrong guess

`config.Duration` is an integer type with a text unmarshaler, and the TOML decoder was expected to
call that for every value. It stores an integer directly, so `hold_time = 90` meant 90 ns. A test
found it; the type now takes the raw value and requires a unit.
