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
