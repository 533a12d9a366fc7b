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
