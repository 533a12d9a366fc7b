# The ROA table

## Problem

Every signing router holds up to 950,000 payloads from each of three caches, looks one up per route,
and must see a consistent table without locks while RTR replaces it.

## Choice

Two immutable sorted arrays without pointers, 12 bytes per IPv4 payload and 24 per IPv6 payload:
13.7 MB at 20% IPv6. Each entry has the 16-bit distance to its nearest covering entry, so a lookup is one
search and a walk up the covering entries. A distance that does not fit saturates: it then leads to
another descendant of the same entry, and the walk stays correct. Sessions whose tables are equal
share one. A trie was not built: its nodes would be scanned by every garbage collection, and the
sorted order gives RTR deltas by a linear merge.

A ROA change copies the array of its address family. A key change touches neither array.

## Lookup

`BenchmarkValidate`: 950,000 random payloads in random order, timed alternately on a shared machine.

| Version | Nanoseconds per lookup |
|---|---|
| Binary search over the entries | 843, 689, 806 |
| A first search over every 32nd address (240 KB), then one block | 453, 499, 513 |

The guess had been 200 ns for the plain search. An index on the top 16 bits was not tried, because real
IPv6 prefixes fall into a few dozen of its buckets. An empty table returns before any search.

## The rules in full (moved from the manual)

A reload adds and removes sources. A `[[cache]]` with `transport = "tcp"` that serves no router keys,
or only RTR version 0, is treated in the same way. The cache that is the view remains so when it
withdraws its last key.

| | |
|---|---|
| Router keys | Ignored. A ROA-only source never becomes the view and never makes it fresh. |
| ASPAs | Those of a source with RTR version 2 apply too. |
| Origin state | Valid if any source or the view authorizes the route; otherwise invalid if any covers it. |
| Without a view | While a configured cache has yet to provide a view, no route is origin-invalid, because a payload of the view might authorize it. A router with only ROA-only sources rejects as usual, and so does one without BGPsec once a standard `[[cache]]` has answered without keys. |
| A source fails | Its payloads stay until its Expire Interval ends. The router raises the warning `roa_source_failed`. |
| At the start | The router waits up to `view_wait` for a `[[roa_source]]`, even one that fails. A standard `[[cache]]` is awaited for its ROAs only until it fails. |
| A reload adds a source | The reload waits up to 20 s for its ROAs, and otherwise fails and changes nothing. An added standard `[[cache]]` is awaited likewise, but its failure does not fail the reload. |
| A reload removes a source | Its payloads go with the same reload. If that adds a cache that has not answered, they stay until it does, for at most two cycles. |
| Status | `view show --json` lists `roa_sources`, and marks such `caches` as `roa_only`, each with `roa_count` and `last_error`. |
| Limit | 4,194,304 payloads per source |

Sources with equal content share one table. A source of a million payloads loads over loopback in
0.26 s, and finding the prefixes that a change of 100 payloads affects takes 16 ms
(`go test ./internal/router/view -bench ROASource`, median of three before v0.3.0, on a shared 32-core AMD EPYC).
