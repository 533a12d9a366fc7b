# Selecting one view from several caches

The design fixes the main rule: highest attested position, then latest read; never merge, never move
back. The selector is a state machine without clocks or sockets. These cases were left open.

| Case | Options | Choice and reason |
|---|---|---|
| A higher position arrives with an earlier read time | Take its time, or keep the later one | Keep the later one within an epoch. A higher position contains everything that the other read returned, and an age that jumped up could turn a fresh view stale on good news. |
| The selected cache answers again at the same position | Require a later read, or accept it | Accept it. The read time is a lower bound that varies with each query's delay, so a strict comparison would ignore about half of the withdrawals that a cache makes on expiry. |
| The selected cache is removed and the others lag | Move back; empty at once; keep it forever; keep it while fresh | Keep it while fresh and ask the others to refresh. Moving back can restore a revoked key, emptying drops every signed route when an operator only changes an address, and keeping it lets a removed cache vouch. |
| Attested and standard caches together | Never use the standard one; configured order; only when stale | Only when the attested view is two cycles old. That is the lag that gates already assume of a standard cache, so the switch does not move back under the same assumption. |
| Age behind a standard cache | Arrival of End of Data, or the query that it answers | The query, a small departure from the design. An End of Data that waited in the socket of a paused router would otherwise look new. |
| The trust anchor stops validating | Serve the empty set as a new read; No Data Available; serve it without renewing | Without renewing. Standard routers still get the withdrawals, and any cache that does validate wins at its next read. |

## Caches that disagree at one position

One cache may have a wrong clock, or hold a fallback set that a restarted one lacks. Under the design's
rule the router alternated between them with each read, and revalidated the affected routes twice per cycle.

| Option | Result |
|---|---|
| Prefer the larger set | A merge in effect: a fallback set would sustain a revoked key. |
| Prefer the configured order | A degraded first cache would hide a revocation that the second has applied. |
| Keep the selected cache unless it shows a fault (chosen, a departure from the design) | Stable. A fault is a failed session, an empty set, more degraded networks than the other has, or no read for 1.75 cycles. |

The age limit is below two cycles, so the view cannot become stale while another cache reads. Caches
with equal content still renew each other's age. A new position is taken from whichever cache delivers
it first, so a lasting disagreement can still change the view with each publication. The cache's
`validation_problems` alarm leaves that to the operator.
