# TLS revocations by subject and time

## Problem

Three reproductions showed that a TLS revocation did not last:

- `tls revoke` on a standby listed only the serial numbers that this host had issued, and reported success.
- A member's CRL lived only in `ca_file`, so the documented copy of `federation/ca.pem` undid it.
- A leaked root named a second successor. The documented copy dropped it, but the next `tls issue` wrote the old root
  back, and the node's stored succession certificate made the second successor a root again.

## Options

| Option | For | Against |
|---|---|---|
| Nodes enforce ledger entries | One representation | A router would take its cache's word for who is revoked; a second mechanism beside the CRLs that already exist; routers without a cache lose the file |
| A new signed statement | Small | The same second mechanism, and the stored CRLs still need to be distributed |
| **Subject entries in the existing CRLs** | One mechanism, already used for a member's ASN; stored CRLs are published as they are | The entry's serial number is a digest, which other software ignores |

The repository derives the ledger's entries from the CRLs that it accepts, in the same Raft command.

## Decisions

- A member's CRL travels with its authority's certificate, under PEM types of their own. v0.2.0 skips those, whereas it takes
  any `CERTIFICATE` in a `ca_file` for a root. Checking the signature only at use would need no certificate, but one cache could
  then fill a router's store and keep later revocations out.
- The cutoff has no margin for clock skew. With one, credentials that another host issued just after the revocation would be
  refused. Instead, each CA stores the repository's update in its authority directory and `tls issue` starts after the cutoff.
- Revocations of v0.2.0 are not converted to subject entries: a certificate reissued in the same second has the same `NotBefore`,
  so the upgrade would revoke it. They are distributed by serial number, and have no ledger entry.
- Signatures cannot tell two successors of a leaked root apart, as each can retire the root. The node's own files decide.

## What failed

- A CRL was dropped if any other had its entries. The second successor's retirement thus hid the true one. CRLs now cover
  each other only per signer.
- Roots were matched by name on open connections, and both successors have the same name. The chain is now verified again.
- With the default cycle, the first test on running processes still accepted the credentials after a minute: the other CA
  polled every half cycle, and the caches' long-poll ignored trust changes. The lease response now has the trust hash, and
  a TLS revocation advances the serial. The reproduction scripts, at a cycle of 3 s, had not shown this.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Renew certificates

Router keys roll, and TLS certificates and memberships renew themselves. An operator's credentials are renewed
by the commands that use them. Only the trust anchor and the TLS root, which last 20 years, are replaced by hand.

A membership that has expired, or must move to a new TLS root, is renewed by the exchange of files that admitted it. To change a
member's prefixes, use `federation certify --replace` with the complete new list; its additional ASNs stay. A removal can
wait for the member's CA.

To give a node a new TLS key, or if its certificate has expired, issue its credentials again. A running node uses changed
files for its next connection. Without `--host`, a replica keeps the host names of its previous certificate.

If credentials have leaked, or their holder has left, revoke them, because they would keep renewing themselves.
That covers every certificate of the role and name until now, with its renewals, whichever
host issued it, so keep the hosts' clocks synchronized. Any CA that runs on the authority directory publishes the
revocation, and the command exits 0 once the repository has it. Otherwise it exits 1 after `--wait` (30 s), and the
revocation stays pending. Without the directory, a member's operator runs `tls revoke ROLE NAME` at its CA, for any role but `ca`.

A revocation also applies to API connections and RTR sessions that are already open, in both directions, as does a
certificate's expiry. The ledger records the revocation.

| Node | Learns of it |
|---|---|
| Each replica, CA, cache and signing router | From the repository, within a cycle |
| A router without a Pathseal cache | When you copy the authority directory's `ca.pem` over its `ca_file` |

Every node keeps what it has learned in `tls-updates.pem` in its data directory, so no later `ca_file` undoes it. The CA
keeps the repository's revocations in `tls-published.pem` in the authority directory, where `tls issue` reads them.
The repository drops a member's revocation after a year, when its certificates have expired. So that each identity can be revoked,
`tls issue` refuses a new name once an authority directory has about 850 that are valid or were revoked within a year.
The repository holds twice that for each member (256 KiB), whatever the others use, for up to 512 member authorities.

All members' revocations form one trust update of at most 184 MiB. Each revocation replicates it whole, and caches send it on to their routers,
so its cost follows the total in use:

| Members at their limit | Time for one revocation |
|---|---|
| 8 | 1.2 s |
| 32 | 3.2 s |
| 64 | 7.1 s |

That is one run each, from before v0.3.0, with five replicas in one process on a 32-core machine that was running other tests. More were not measured.
