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
| 11 | Result for an expired key | It is `withdrawn-key`, and a new route under it is `pending`. The first resolution said `unknown-key`; see below. |
| 12 | Memory of withdrawn keys | Fixed in the product: the record survives a restart. |
| 13 | Allowed keys | The degraded case is fixed. A stale view cannot list the keys of a later rollover; P4 covers that under cut-off routers. |
| 14 | Size of the retired list | The ledger's limit is the effective one. |
| 15 | Large trust updates | See bug 227. |
| 16 | Changing the format | A transit router cannot convert a signature, so both routers need both formats. |
| 17 | ROA work and revocations | The CA does not wait. The replicas commit in one order, so they do. |
| 18 | Six or seven days | A manifest is reissued daily, so six are guaranteed. |
| 19 | Replicas in the examples | They list five. |

The page on routers also claimed that no malformed attribute resets a session. RFC 7606 section 5.2 requires a reset for an UPDATE that only withdraws.

## Model review, by a non-author

Each resolution was compared with the pages and, where an identifier is named, with the code. Only no. 11 was run. One was false, and three were incomplete.
**Twelve ended with a weaker statement:** 1, 3 to 6, 8 to 10, 14 and 16 to 18. So did the one on malformed attributes, and 2, 13 and 15 in part.

| No. | True? | Weaker? | Evidence |
|---|---|---|---|
| 1 | Incomplete | Yes | The listener serves a read for two cycles, and the router adds two. P4 and the README did not name those four cycles, and now do. |
| 2 | Incomplete | In part | `mayRestore` keeps a recorded revocation. But [bug 11](bugs/disk-rollback-restores-revoked-key.md), [bug 283](bugs/recovery-without-holders-restores-revoked-key.md) and the remainder of [bug 29](bugs/standard-cache-failover-restores-revoked-key.md) restore keys. P1, P4 and the page on views now allow for them. |
| 3 | Yes | Yes | `evaluateViewGate` ignores routers that cannot report in an emergency. Only the text changed. |
| 4 | Yes | Yes | `computeEmergencyDrainDeadline` waits for the hold time. Only the text changed. |
| 5 | Yes | Yes | The command's own ledger entry narrows the gap, and bug 55 is open. |
| 6 | Yes | Yes | The weaker page prevailed, and [bug 60](bugs/late-emergency-switch-shortens-drain.md) added up to 0.4 cycle after a slow publication. |
| 7 | Yes | No | `DeriveKey` uses the TLS authority's secret, not the leaked key. |
| 8 | Yes | Yes | [Bug 155](bugs/recovery-undoes-end-origins-of-expiring-member.md) is fixed, but the promise now needs a surviving copy. [Bug 324](bugs/cache-serves-ended-origins.md) is open. |
| 9 | Yes | Yes | The parser drops the signatures above `bgpsec.MaxHops`. P1 gained an exception. |
| 10 | Yes | Yes | `RetiredKeyTimeout` is 1.5 cycles, within P4. Dropping the routes at once would break P2. |
| 11 | **No** | No | The command page had been right. In a router test, `explainSignature` gave `withdrawn-key` for an expired key; its stored route was `invalid` and a new one `pending`. Both pages are corrected. |
| 12 | Yes | No | The record is stored in `withdrawn-keys.json`. |
| 13 | Yes | In part | `listAllowedKeys` accepts a degraded view, but not a stale one. [Bug 39](bugs/fallback-admits-revoked-route.md) is open. |
| 14 | Incomplete | Yes | `MaxRetiredKeyCount` is 8,192. P2 did not say that a key beyond the list loses its routes at once, and now does. |
| 15 | Yes | In part | `FitUpdateToPreviousRelease` fixes it. The changelog's sentence also gained a condition. |
| 16 | Yes | Yes | Only the README changed. |
| 17 | Yes | Yes | Only the text changed. The reason describes today's design, and does not show that no other is possible. |
| 18 | Yes | Yes | The publisher renews a manifest after a seventh of its lifetime. A default lifetime of nine days would have kept the seven. |
| 19 | Yes | No | The examples list five replicas. |

## The second list, of v0.4.0

A model tester listed 17 more at 10718ff3, and two false statements. Each was compared with the code; only no. 19 was run.
Where the product loses data against the stronger statement, that statement stays and the item is open.

| No. | Topic | Verdict |
|---|---|---|
| 1 | 6 minutes, or 1 + 1 + 5 | The limit holds: `computeEmergencyDrainLimit` shortens the drain. The runbook now says so. |
| 2 | The next standby | `computeStandbyTime` publishes it 10 seconds after the switch. The runbook was outdated, and is corrected. |
| 3 | "Waits as long as it must" | **Open.** An overridden gate can lose routes, which P2 lists as exceptions. `majority_silent` does hold a drain without a limit, and the paragraph on overrides now says so. |
| 4 | P2 "cut off or not" | **Open.** A skipped router has 15 minutes from the revocation. Keeping the key for longer would break P4. |
| 5 | No recovery undoes a revocation | **Open.** It is lost if every copy is, and no design can restore it then. |
| 6 | Caches never delay an emergency | `isUrgentRecord` paces an order's revocations. The page on caches now names them. Weaker, by 8 seconds. |
| 7 | A takeover in 70 or 110 seconds | The latter is a hosting process with 2,500 members, and the runbook now links to it. |
| 8 | 475 seconds for an order | Resolved earlier: the README has no such figure, and the page on scale gives each job's audit. |
| 9 | 1,024 routers, 850 identities | Both limits apply, and the table now says so. `tls issue` refuses the excess, so nothing is lost. |
| 10 | A hosted member delays no other | A flood was measured to slow an emergency from 0.58 to 0.81 seconds. At the limit of connections, the address with the most loses one. The page now says that they share the process. Weaker. |
| 11 | Credentials escape no revocation | **Open.** A router with neither a Pathseal cache nor a cache tunnel gets no trust update, and accepts revoked credentials until `ca_file` is replaced. The page had omitted the tunnel. |
| 12 | A start removes nothing | Resolved earlier: the guide names `[[removed_router]]`. |
| 13 | `ca apply-config` and ASPAs | It applies them, and its help now says so. |
| 14 | `tls issue` and `hosted-ca` | It takes that role, and its help now says so. |
| 15 | A zero that selects the default | `kernel_table` takes zero as a value of its own. The rule now allows for that. |
| 16 | A router's lost data directory | The row now names what the router forgets, and what to repeat. No other node has a copy of its drains and shutdowns. Weaker. |
| 17 | Mutual TLS everywhere | The sentence now names the APIs and RTR, and the exceptions. Weaker. |
| 18 | A killed router costs a second | Its peers retain its routes for `restart_time`, so a transit router took 118 seconds. Revoking sooner would lose those routes. The page gives the figure. |
| 19 | `--reason` and `--suspected-at` | [Fixed in the product](bugs/ca-compromise-refuses-suspicion.md). |

### The four that stayed open

| No. | Resolution |
|---|---|
| 3 | No fix exists beyond a certificate's expiry: the old key then ends at every router, whether or not the gate has opened. The overview no longer says "as long as it must". The earlier override after seven days is the manifest's lifetime, when a silent router has lost the network's keys anyway. |
| 4 | P2 and P4 cannot both hold for a router that returns two cycles after the revocation; the [known issue](../knownissues/README.md) has the script. P2 no longer says "cut off or not". |
| 5 | No fix exists once every copy is lost. The statement is in the changelog of v0.4.0, which stays as released; the manual has only the exception. |
| 11 | [Fixed in the product](bugs/router-without-tunnel-accepts-revoked-credentials.md) for every router that a CA manages. |

So 3, 4 and 5 end with the weaker statement.
