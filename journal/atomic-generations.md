# Policies and ROAs change as one generation

**Problem.** A reload applied import policies, export policies, originations and ROA sources one after another, and a ROA change reached the
export rules before the selection. v0.3.0 hid most intermediate states by pausing senders and the kernel writer. The pause also held back withdrawals
([367](bugs/reload-of-tag-policies-leaks-routes.md)), so it had two timeouts, beyond which routes were lost or leaked
([429](bugs/reload-of-roa-source-withdraws-routes.md), [465](bugs/reload-timeout-leaks-invalid-route.md)). A ROA change had no pause at all
([450](bugs/roa-change-precedes-new-selection.md)). Bugs 410, 411, 447, 451, 457 and 462 came from that pause.

**Choice.**

- A reload connects to the ROA sources that it adds and keeps their data aside. It fails at their first error, or after 20 s.
- One transaction switches every import and export policy and the ROAs, and holds all prefixes. A held prefix stays in the queues of peers and of the kernel.
  Holding all costs one pointer per 4,096 prefixes; finding the affected ones first would need a scan under the write lock.
- A migration imports the affected routes of a chunk of prefixes again, about 512, across all peers, and stores them in the transaction that releases those
  prefixes. That transaction also imports the predecessors of pending routes again, applies originations and drops the routes of removed peers. A held prefix whose selected route changes is taken first.
- The migration takes no receiver's mutex, so a flooding peer cannot delay it ([457](bugs/reload-pause-waits-for-busy-peer.md)). A route that the peer changed
  between the read and the commit is imported again inside the transaction. Only routes that were rejected before need signatures verified.
- A batch that started under an earlier generation commits, and holds its prefixes for another import. Nothing waits for batches in progress.
- Removed peers' sessions end before the switch, so that a hung one holds nothing. The prefixes that cover next hops migrate first: without that,
  `reload-withdraws-recursive-routes` lost 10,000 of 10,000 routes ([410](bugs/reload-pause-delays-next-hop-resolution.md)).

**Options that were not built.**

| Option | Why not |
|---|---|
| Import and export an unmigrated prefix under the old generation | Every batch and every run of routes would carry two policies, on the ordinary update path. |
| Pause each receiver for a chunk | A withdrawal would wait for the busiest peer's queued batches. |
| Retry a changed route outside the transaction | A peer that keeps re-signing one prefix would hold it for good. |
| One migration at a time | A revoked ROA would wait for a reload. |

**What failed.** The first version stored a chunk's routes in any order. Peers saw no difference, but the transition log showed 19,232 changes of the selected
route for 10,000 prefixes. The selected routes now go last.

Each migration first had its own cursor, and a chunk asked every active migration about each prefix, also those that had migrated it. Each ROA serial then repeated
a reload's imports, and added a cursor that competed with the others. All migrations now share one cursor, and each handles a prefix once.
The ingress pipeline alone, with two peers of 1,000,000 routes, a one-ROA change at a fixed interval for 4 s, and two alternating runs on a busy host:

| Longest migration, s | Own cursors | Shared cursor |
|---|---|---|
| A reload of all routes, no ROA change | 1.6, 0.7 | 0.7, 0.7 |
| That reload, and a change every 250 ms | 5.3, 1.4 | 0.7, 0.7 |
| That reload, and a change every 100 ms | 4.2, 4.3 | 0.7, 0.8 |
| No reload, and a change every 30 ms | 8.8, 9.4 | 2.8, 3.8 |

The last row still grew for as long as the changes lasted, because each active migration slows the pass. So at most four migrations of RTR serials run at once.
Later serials are merged until one ends; their keys do not wait.

A change that was in the queue of a peer or of the kernel at the switch was held without priority, so a withdrawal could wait for the whole pass. The pass now starts with those prefixes.

**Measured.** Two providers send 1,000,000 routes each, and a reload renumbers both local preferences while a customer withdraws one route after another.
Three alternating runs, on a host whose load average was about six times its core count:

| | With the pause | With generations |
|---|---|---|
| Longest delay of a withdrawal, ms | 2,520, 2,994, 2,049 | 40, 65, 38 |
| Duration of the reload, s | 2.6, 3.1, 2.2 | 3.6, 5.5, 2.6 |

The reload is slower in each pair; it also passed about 300 withdrawals instead of about 10.

**Limits.** Each ROA change costs a pass over the table, about 85 ms in the test above.
Re-signs and a new session's table wait until their prefixes have migrated. A drain or a changed host address concerns one peer, and still applies without a hold.

## The rules in full (moved from the manual)

A reload first loads the ROAs of each `[[roa_source]]` that it adds. It fails if one gives an error or takes more than 20 s.
Then it moves the table to the new policies, originations and ROAs, a few hundred routes at a time. Peers and the kernel get each prefix
wholly under the old file or wholly under the new one. A prefix whose selected route is withdrawn, revoked or replaced meanwhile is moved
first, so it does not wait for the reload. Re-signs and a new session's table wait until their prefixes have moved. A change of the ROAs is applied in the same way.
