# Revoking a member

## What v0.1.0 did

Each test in `internal/operator/cli/deployment_test.go` runs the deployment guide's federation. With the
v0.1.0 binary (and `:443` added to the guide's repository address, which it requires):

| Test | Result on v0.1.0 |
|---|---|
| `TestRestoredAnchorRevokesAKeyThatItsBackupLacks` | `federation revoke` exits 0 and the route stays `valid`. |
| `TestRevokedMemberLosesControlAndKeepsItsRoutesUnsigned` | The route stays `invalid`. In the other ordering (below), revoked credentials still announce a prefix. |
| `TestCertifyWarnsAboutResourcesAndRaisesNoAlarm` | `validation_problems` at the cache; no warning for another member's prefix. |

The first versions of two tests passed those steps on v0.1.0 by timing. The route goes dark only if the
replicas reread `ca.pem` before the cache reads the revocation, so the test now pauses the anchor. The
alarm test waited for any new serial, which was a standby key's; it now waits for the anchor.

## The revocation names the network

v0.1.0 revoked the key in the members directory, which after a restore is not the published one.

| Option | Verdict |
|---|---|
| The command asks the repository | It has no addresses or credentials, and the documented invocation must keep working. |
| "No `asN.pem` and a `.revoked` file" means revoked | A backup from between a revocation and a new enrolment would revoke the new one. |
| A request file with the ASN and a time, removed by the daemon on acknowledgement | Chosen. Its removal is what the command waits for. Backups omit it. |

The same fault had two more instances. The restored TLS root lacked the new authority's serial number, so
the CRL also gets an entry whose serial is the ASN, meaning "every authority certified until this time". And
a restored directory could renew a key that had been revoked since; the daemon now writes what it reads back
into the directory.

## Cutting control

A node that was given the new `ca.pem` ignored it, because the file revoked its own chain and so failed to
load. It now loads, and raises an alarm. Copying files to every router is too slow during an intrusion, so
the root's CRL travels anchor, repository, cache, RTR. It is signed, so relays need no trust, and nodes keep
the union, so a restored root or an old replica undoes nothing.

A revoked member must still read its own revocation. Its handshakes succeed; public routes treat it as
anonymous and every other route refuses it. A router whose authority is revoked stops signing without waiting
for a view, because it no longer trusts its own cache.

Found on the way:

- A member's CRL, once appended to a replica's `ca_file` as the guide says, could revoke any other member's
  serial. A CRL that no root signed now applies only to its signer's leaves.
- Running the manual's re-enrolment hung: a busy keep-alive connection presented the revoked certificate
  for ever. HTTP clients now stop reusing connections when their certificate changes.

## Validator rules

A manifest with an earlier thisUpdate than the accepted one is refused (RFC 9286 4.2.1), by the repository
too, which must not acknowledge what caches ignore. An equal one is accepted: the RFC's fallback applies only
to a smaller value, and a burst of publications repeats the second. CRLDP must name the manifest's CRL. AIA
must be an rsync URI but is not matched, since a certificate has two parents' locations while the anchor is replaced.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Revoke a member

The federation revokes a member that leaves or whose authority directory has leaked. This covers every
CA key and TLS authority certified for that ASN so far. The command exits 0 once the repository has
published both. Otherwise it exits 1 after `--wait` (30 s), and the member is listed as `pending` until a trust anchor is active
and has the request. If the TLS root has been replaced, that trust anchor needs the current `tls-authority.json`.
The command first prints the routers, keys and prefixes that it affects; `--dry-run` prints only that.

| Of the revoked member | What happens |
|---|---|
| Router keys | They leave every view. |
| ROAs | The trust anchor publishes their payloads until the member returns or you end them. |
| TLS credentials | They are refused by the federation's nodes and by the member's own, which raise `tls_credentials_revoked`. They can still read RRDP and a backup cache's RTR. |
| CA | It raises `ca_not_certified` and is not ready. The member's operators see only the codes of critical alarms, in each refusal. |
| Signing routers | They advertise their routes unsigned, and stop using the member's own cache. |
| Signing routers that reach no cache | They send their routes unsigned to each Pathseal neighbour that names their key as revoked. |
| Routers without a Pathseal cache | They learn nothing. Copy `federation/ca.pem` over their `ca_file`. |

Neighbours stop the unsigned routes with `require_bgpsec` or by removing the `[[peer]]`. The member can
enrol again with a new authority directory.
