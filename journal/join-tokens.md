# Joining with a token

## Problem

A member with three routers needed 23 commands and 18 hand-carried files, five of them private keys.

## Decisions

The options were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where a token lives | The member's log, with its use. The use and the enrolment are one commit. | A file at the CA: a takeover or a restore frees used tokens. A signed token without state: single use needs the log anyway, and it could be neither listed nor revoked. |
| How the host knows the CA | The hash of the member's TLS authority, which is in the handshake's chain | The root's hash: it needs an unauthenticated download first, and a root's replacement would void every token. |
| What a repetition gets | The logged certificate | A new one: it would start after a revocation of the first, and so undo it. |
| Which key | One per token, on disk before the request | The host's existing key: after a leak, a new token would certify the leaked key. |
| Who knows the caches | `[[cache]]` in the CA's file | The federation's log: better for a member's own CA, which now copies two tables. But the log has no addresses of nodes, and a cache does not know its public one. |
| The CAs' addresses | The creator's `--server`, or `--ca` | `api_listen`, which may be a wildcard or behind a translator |
| ROAs | A separate `roa add` | From `--originate`: a router's token would then authorize origins, and a ROA can invalidate the member's longer prefixes. |

An operator can now create identities, which took the authority directory before. So a token records its creator's chain and ends with that
identity's revocation, and credentials that do not renew cannot create one. Identities that have already joined are not revoked with their creator:
a colleague's departure would otherwise stop the routers that they added.

## Numbers

The guide has four commands and no carried file. In its test, across three network namespaces, the time from the first command to the valid route at the
neighbour was 0.3, 0.7, 0.9, 1.0 and 1.3 s, at a machine load above 100.

## Wrong guesses

- A token first carried the ledger's position, so that the repository would refuse it after a decommissioning. The repository ignores that
  position in a log's commits, and the test enrolled the removed router again. The fold now revokes the router's tokens, which also survives a recovery's renumbering.
- The host kept its key after any answer but a refusal. A CA that was starting answered 503 and then refused the token, and the command advised a
  repetition that could not succeed. A refusal of the token is now final.

## What a model review found

Each was seen on real processes, except the last two, which came from reading the code.

| Fault | Change |
|---|---|
| After `--replace`, the old host kept its connection and got the next signing key, and `tls revoke` could only end both hosts. | A router's join revokes the earlier certificates of its name. The new one gets the latest issue time, and the subject entry ends a second before it. |
| A token for `operator bob` worked after `tls revoke operator bob`. | The token stores the time of its holder's last revocation, and a later one voids it. |
| Six hosts that raced for a token left six valid rows in `tls list`. | Uses are serialized. |
| An operator's join overwrote the `ca.pem` of an authority directory. | Another holder's files are refused. |
| `replace-tls-root --finish` cut off a hosted member's router and only operator, while `health` and `federation hosted` were clean. | The CA names them in an alarm. |
| A joined certificate reached the log only at the next review, so a takeover could drop it from `tls list`. | It is in the join's commit. |
| Repeated joins under one name could grow the CRL beyond the member's share, which would block every revocation. | The quota of a join counts known names too. |

Revoking when the token is created would cut a running router off until its move. Revoking before the commit lets the loser of a race revoke the winner.
A join beside the running router cost it its RTR sessions for 35 ms, and the route stayed valid in all 100 samples at its neighbour.

Moving joined hosts to a new TLS root automatically was not built: they never write `ca_file`, so a lost data directory would leave them with only the retired root.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Creating a token

`pathseal token create ROLE NAME` needs an operator of the member. For a hosted member, an operator of the federation may run it too.

| Flag | Default | Meaning |
|---|---|---|
| `--lifetime` | `24h` | At most 30 days. A member has at most 1,024 unexpired tokens, and a join is refused once it could not revoke more certificates. |
| `--ca` | the CAs in `--server` | Where the new host reaches each CA. Include the standbys, because a router dials exactly these. |
| `--router-asn` | the member's | One of its additional ASNs |
| `--replace` | off | Admits the name of an enrolled router, which keeps its keys' history and any quarantine |

A CA gives each joining router the `[[cache]]` tables of its own configuration, and refuses a router's token without one.
List both of the federation's caches there, after any of your own:

### Guarantees

- **The host authenticates the CA first.** The token has the hash of the member's TLS authority. The secret goes only to a CA that this
  authority has certified, and the federation's root and trust anchor come over that connection.
- **A token serves one key.** Its use and the router's enrolment are one commit, before which no certificate leaves the CA. So no restart, takeover or restore
  makes it usable again. The log has only the secret's hash. Expiry follows the repository's clock.
- **A repetition gets the same certificate.** The key is on disk before the request is sent. A revocation of those credentials ends the repetitions too.
- **A refusal changes nothing**, at the CA or on the host. Flags and existing files are checked before the token is sent.
- **A token undoes no later decision.** It is void once its creator or the name that it admits is revoked, or its router is decommissioned.
- **A router's join revokes every earlier certificate of its name**, before the host gets its own. So no former host can get the next signing key.
  An operator, viewer or cache keeps its earlier ones.

Whoever has a token first gets its credentials, and an operator can create further operators. So send tokens over a confidential channel. After a leak of an operator's
credentials, also revoke the identities that `token list` or the CA's log of `POST /v1/join` attributes to them. That list drops a token after its expiry;
`tls list` keeps every identity that has joined.
