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

## A cache without keys, and the first view

v0.1.0 let any standard cache replace a stale attested view. With a validator of the global RPKI as
second cache, that gave a "fresh" view without keys, and every signed route became invalid. It also
accepted any view after a restart, so a lagging cache made a revoked key valid again.

| Case | Options | Choice and reason |
|---|---|---|
| First view | Persist the last position; require a read after the start | The read. A persisted position is lost with the disk and rolled back with a backup. It costs one refresh at each start. |
| A standard cache with no keys | Always ROA-only; ROA-only unless it is the view | The second. Otherwise the revocation of the last key would never be applied. |
| Union of ROAs | Merge into one table; look up in each | Look up in each. A merge copies both tables for a change in either. With 950,000 and 1,000,000 random payloads, lookups in random order take 1.2-1.4 µs against 0.5 µs in one table, on a busy machine; a merged table was not measured. Finding the prefixes of a 100-payload change takes 15-19 ms, and of a source's expiry 34-42 ms. |
| ROA-only data without a view | Reject; never reject | Do not reject while a view is expected. A legacy router whose only caches are ordinary validators expects none, and rejects as it did in v0.1.0. |
| Refresh Interval of a cache with keys | Obey; ignore; bound | Bound at half a cycle. The usual hour would leave the view stale for 40 minutes of each. |

A wrong guess: requiring the later read looked sufficient. The scenario then lost all 100 routes at both
peers, because the router waited `view_wait` for a view that could not come, and labs set that equal to
`restart_time`. A restarted router now waits at most a third of its restart time.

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

## The rules in full (moved from the manual)

The cache reads once per cycle on a fixed schedule, when a long-poll returns, and when a router asks
because it lacks a key. Unscheduled reads are limited to a burst of four, then one per second or per
eightieth of a cycle, whichever is shorter; a limited request is deferred, not dropped. Reads of an emergency's new key and revocation have
a further burst of 16, then one per second. A failed read is retried within 0.1 cycle. The data directory needs no backup.

While keys drain, the reads that a long-poll starts are at least 5 ms apart for each of those keys, up to 8 s or 0.1 cycle.
An emergency rollover's new key and revocation, and a router's request, do not wait for that, and neither does a revocation record that is not scheduled.

- **Selection.** The router takes the highest position that a replica has signed, then the latest
  read. If caches disagree at one position, it keeps the selected one until that fails, is empty, has
  more degraded networks than the other, or has not read for 1.75 cycles.
  It skips a cache that lacks one of the view's keys in a degraded network, while another that has read within 1.75 cycles validates that key.
  It never merges caches and never returns to a lower position. It trusts its caches for
  content and age, and accepts only a cache of its own network or of the federation.
- **Age** counts from the start of the last quorum-confirmed read, which can precede a pushed read by a few seconds. The router subtracts the
  age that the cache states from the time at which it sent its query, so network delay can only make
  a view look older. Both sides use `CLOCK_BOOTTIME`, which counts suspension and ignores clock steps.

Behind standard caches:

- The router keeps every session open and uses the first cache in configured order that answers.
  It passes over one that evidently lags: one that lacks a key of the view, and has missed the view's last change or lists a revoked key.
  No failover restores a revoked key.
- Age counts from the query that the last End of Data answered. A Pathseal cache answers standard
  sessions with No Data Available once its own read is two cycles old, so routers behind it fail over
  then, or turn stale after four cycles in all. It still answers a Serial Query that withdraws a revoked key, with an Expire Interval less
  its data's age. A withdrawal with a shortened Expire Interval does not renew a router's view. Another vendor's cache can hide its age.
- The view empties at the cache's Expire Interval. A Pathseal cache announces two days.
- A standard validator sees a revocation only when the key's CA publishes it. Give it the SLURM file.
- A cache without router keys is a ROA-only source.
- With both kinds configured, a standard cache is used only once the attested view is stale, and not while its keys
  differ from the view and are unchanged since before the view was read. The
  router returns at the first attested read that is later than the standard cache's last change.

Views are not stored, and an earlier process of the router may already have seen a revocation that a
lagging cache lacks. So a router accepts a first view only if its repository read began after the
router's start, and asks its caches for such a read. Behind a standard RTR cache, any End of Data counts,
but with a Pathseal cache configured too, only in the last tenth of the wait below.

| Cache | Refresh | Retry after a failed query |
|---|---|---|
| Pathseal cache over TLS | 0.1 cycle | 0.1 cycle |
| Standard cache with router keys | Its Refresh Interval, at most half a cycle, since the view's age counts from End of Data | Its Retry Interval, at most half a cycle |
| ROA-only source | Its Refresh Interval | Its Retry Interval |

Neither exceeds half the Expire Interval. A Serial Notify causes a query at once, and a route under an unknown key
causes one to a standard cache within a second. A lost connection is opened again within 5 s.
