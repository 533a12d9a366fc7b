# Which signer of a log a CA trusts

**Problem.** After a recovery, the head of a log can have the signature of a CA key that the reader has replaced. So a CA trusted its enrolment's first key
for good, and every key that its process had held. A CA that started without a copy of the log also trusted any key that the ledger listed, until its
next start. A replica with a leaked first key could therefore dictate a member's ROAs and routers, and at such a CA a replica alone could.

| Option | Result |
|---|---|
| Trust only the current key | Rejected on paper. A lost commit under the earlier key, which a cache returns after a fork, would be discarded. |
| Trust an earlier key only after a recovery | Rejected on paper. The replica says whether there was one. |
| Remember the keys that the copy shows as replaced | Rejected on paper. A replica can shorten the copy by refusing its push. |
| A MAC on each commit, with a secret from `tls-authority.json` | Chosen. Every host that can follow a key rollover has that file, and a leaked CA key does not reveal it. |

A CA trusts a commit with that MAC under any key. Without it, the key must be its stored one, or a derivable one that the repository shows as
certified; at a trust anchor also a successor of the stored one. That keeps earlier logs and hosts without the file working. The signature covers the MAC,
so a holder cannot strip it. Only the current secret counts, because a TLS root is replaced when it has leaked.

**Cost.** 32 bytes per commit. A CA that has replaced its key cannot read a log whose head has the earlier key and no MAC of the current secret. That needs
a recovery from before the rollover, no holder of a later commit, and a head from before the MAC or before a replacement of the TLS authority.

**Limit.** A replica can show a CA the certificate of an earlier derived key, as a recovery does. The CA then returns to that key, as in v0.3.0, and trusts its commits.
Labels are random, so they do not order the keys, and a recovery that no holder repairs needs that return.

## A replica that forges Raft entries

Such a replica can revoke any key for good. Followers could verify a signed commit or request cheaply, but that would not prevent it:

- A leader replaces a follower's whole state with a snapshot, whose ledger has no signatures. Nor do the entries of a CA on v0.3.0, or those that a CA restores.
- The forger needs no Raft entry. A CA revokes every key that the ledger of the replica that it reads shows as revoked, and then signs that revocation itself.
  v0.3.0 does the same, in `Machine.ApplyLedger`; so there, too, one replica can revoke any key whose CA runs. New is only that it works while the CA is down.

Preventing it needs a signature on every ledger entry, verified by CAs and kept through snapshots, or Byzantine consensus. A forged revocation certifies
nothing, and the key's CA replaces the key.
