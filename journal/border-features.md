# Multipath, BMP and route search

## Multipath

| Option | Result |
|---|---|
| Gateways in each route's own `RTA_MULTIPATH` (chosen) | A failure rewrites each route: 4.7 s for 950,000, on a busy machine. |
| Nexthop groups, as for backups | They would move at once, but a group's IDs, key and repair all assume two members. Not built. |

The table already told a route server of changed alternatives, and selection already had the routes that tie. So `AppendEqualRoutes` shares its code with
selection, and the table's model test checks both. A changed alternative is written only if the prefix has or had equal routes; otherwise a third, worse table would rewrite every route.

## BMP

| Option | Result |
|---|---|
| Copy each UPDATE into a queue | It needs a bound, and a slow station then loses its connection in every table transfer. Packed routes and re-signs have no UPDATE to copy. Not built. |
| Read the transition log | It is optional and sampled. Not built. |
| A set of changed prefixes for each peer and station, encoded from the table when the socket has room (chosen) | One bit per route, and RFC 7854 allows the compression. The table has no time per route, so only a change that is sent at once has a timestamp. |

A route that graceful restart retains and that the peer repeats unchanged is no change of the table, but the station has dropped it with the Peer Down.
A hook at each place that ends a retention would touch the re-sign paths. Instead the scan that a new station needs anyway runs when the peer's first table has ended.

## Route search

It compiles a policy rule's conditions and streams like `peer received`, so it has no syntax or matcher of its own.

## Figures (moved from the manual)

BMP and route search: With 950,000 unsigned routes on a busy machine (`BenchmarkBMP` in `interop`, three runs), a station's first table took 0.2 to 0.3 s, and a search 0.2 to 0.6 s.
The table's load took 0.37 to 0.40 CPU seconds without a station, 0.55 to 0.59 with one, and 0.41 to 0.49 with one that did not read.

Multipath: Such routes share no nexthop group, so a failure rewrites each. With 950,000 prefixes on a busy machine that took 4.7 s, and adding the second path 7.1 s
(`BenchmarkKernelMultipath` in `interop`, one run).
