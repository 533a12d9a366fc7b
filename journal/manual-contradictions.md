# Contradictions in the manual

A model tester listed 19 places where two pages disagreed. The product keeps the stronger statement unless the reason below forbids it.

| No. | Topic | Resolution |
|---|---|---|
| 1 | Stale after two or four cycles | Standard RTR carries no age, so a router cannot know how old the cache's read was. The remedy now says "over TLS". |
| 2 | Views move back | Fixed in the product: no failover or recovery restores a key that the router saw withdrawn. |
| 3 | Meaning of `done` | A router that cannot report cannot confirm. The runbook gives its bound. |
| 4 | A stopped router and the revocation | Revoking before its hold time loses its routes. The runbook and the upgrade page give the wait. |
| 5 | Ctrl-C | The command appends the request itself if the CA cannot. Bug 55 remains, so the runbook says "once durable". |
| 6 | 26 minutes | Both pages name the slow publication; the audit stays stricter than the promise. The changelog's line describes v0.2.0. |
| 7 | A leaked CA key | `ca rollover` is enough. |
| 8 | `end-origins` and a recovery | Fixed in the product for every surviving copy. With none, nothing can restore the entry. |
| 9 | Paths above 42 hops | They are unsigned, which their sender could have chosen anyway. P1 says so. |
| 10 | Revoked and retired keys | P2 needs the retired key's 1.5 cycles. The page on views names them. |
| 11 | Result for an expired key | It is `unknown-key`; the command page was wrong. |
| 12 | Memory of withdrawn keys | Fixed in the product: the record survives a restart. |
| 13 | Allowed keys | The degraded case is fixed. A stale view cannot list the keys of a later rollover; P4 covers that under cut-off routers. |
| 14 | Size of the retired list | The ledger's limit is the effective one. |
| 15 | Large trust updates | See bug 227. |
| 16 | Changing the format | A transit router cannot convert a signature, so both routers need both formats. |
| 17 | ROA work and revocations | The CA does not wait. The replicas commit in one order, so they do. |
| 18 | Six or seven days | A manifest is reissued daily, so six are guaranteed. |
| 19 | Replicas in the examples | They list five. |

The page on routers also claimed that no malformed attribute resets a session. RFC 7606 section 5.2 requires a reset for an UPDATE that only withdraws.
