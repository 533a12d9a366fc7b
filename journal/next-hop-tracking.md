# Next-hop tracking and kernel failover

## Problem

The tests in `interop/next_hop_test.go` and `session_features_test.go` gave these results with v0.1.0:

| Case | Result |
|---|---|
| Nine kinds of unusable next hop | All selected and advertised; four went through the default gateway |
| A link disabled, removed or without carrier | The route was still advertised after 40 s |
| The BGP route to an iBGP next hop moves | The kernel kept the old gateway |
| A link-local session | No kernel route |
| `import_allow = []`; a route server; GRACEFUL_SHUTDOWN | Accepted; no alarm; ignored |

## Resolution

Asking the kernel for each next hop is stateless, but Pathseal's own routes shadow the answer: a route that
covers its own next hop would be installed, become unresolvable, be removed, and so on. The router
therefore keeps a copy of the links and of other protocols' routes. It must repeat the removals for which
IPv4 sends no event (a disabled link, its last address, a deleted nexthop object). A generation number per
link reveals a flap that is over before the next resolution.

Recursion passes over a route that depends on the next hop itself and tries the prefix's other routes.
Resolvability then does not depend on selection, so it cannot oscillate.

Never resolving through a default route would have broken multihop sessions that worked in v0.1.0. Always
doing so is the fault. It is allowed for a peer whose session was established through one.

## Failover of 950,000 routes

All on a loaded 32-core machine.

| Design | Result |
|---|---|
| BIRD 2.0.12 | 15.4-16.6 s |
| Plain routes, 128 requests per write, no acknowledgements | 8.0 s, so not quite twice as fast |
| The writes alone, 760,000 IPv4 + 190,000 IPv6 | 5.2 + 2.6 s; sorted 4.9 + 2.0 s; on four sockets 6.1 + 1.8 s |
| One nexthop object per family, replaced | 1.5-1.7 s; 0.12 s with `nexthop_compat_mode=0`, which would affect other programs |
| The same, when the link loses its carrier | The kernel deletes every route, in 3.3 s, and all must be added again |
| A resilient group with one bucket and weights 255 and 1 | 0.15 s, including the benchmark's lookups |

The first guess was that batching would give about 2 µs a route. The kernel needs 7, whatever the batch,
so only not writing can be fast. Linux has no backup next hop, but a one-bucket group acts as one: the
kernel removes the failed member and moves the bucket. Deleting the member does the same for a lost
session, which is why a group belongs to one peer.

The cost is a second write of each route when its backup appears (7-11 s, in the background), and a scan
every 5 s while the table changes, because the table reports only changes of the selected route. Below
1,024 routes there is no group: rewriting is fast, and `ip route` stays plain. The backup is chosen by
local preference, signedness and path length only, because it is used for seconds.

## The rules in full (moved from the manual)

| Next hop | Resolves if |
|---|---|
| From an eBGP peer on a shared link | It is a host in a subnet of that link, and the link is up. |
| IPv6 link-local (RFC 2545) | The session's link is up. On an iBGP or multihop session, it replaces a global next hop only if it is the peer's address. |
| Any other | The longest match for it leads to a link that is up. The match is among other protocols' routes in the main table and `kernel_table`, and the BGP routes, recursively. Nexthop objects are followed. Of a multipath route or a group the first working path is used. |

A prefix's last IPv6 route through a gateway counts for 0.2 to 0.45 s after its deletion, while its link is up, because FRR replaces it in two steps.
No shorter BGP route resolves a next hop within an own prefix or a blackhole route.
A `throw` route hides the shorter routes of its own table and of BGP, and none of the other table. Routes for a specific source or TOS are ignored.
A default route resolves only the address of a peer whose session was established through one, or through one of the router's own routes.

Where 1,024 or more prefixes have the same gateway, and the same alternative on another link, their routes
share a nexthop group (Linux 5.13 or later). `ip route` then shows the backup with weight 1; it carries no
traffic. When the link fails, or the session ends without graceful restart, all of those prefixes move at
once. Backups follow the table every 5 s, and one is used only until its prefix has been selected and written again.
