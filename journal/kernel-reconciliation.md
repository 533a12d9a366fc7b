# Reconciling the kernel's routes

## Problem

v0.2.0 filtered every event of its own protocol and trusted its record of what it had written. A route or
nexthop group that another program deleted stayed missing, advertised and without an alarm.

## Options

| Option | Why not, or result |
|---|---|
| Handle each event of protocol 201 | Not built. Deleting a group removes its IPv4 routes without events, and a flush overflows any socket, so a full comparison is needed anyway. |
| Compare on a timer only | Not built. A comparison of 950,000 routes takes about 1.7 s, so a period of seconds would keep a core busy. |
| Compare after any foreign event, lost event, and every five minutes (chosen) | One mechanism for every cause. |

A second netlink socket has a filter that drops the writer's own port ID. Its content is never read, so it may overflow
without forcing a reload of links and IGP routes. The dump runs in its own goroutine and hands 1,024 routes at a time to
the writer, so a failover waits for one chunk. Nexthop objects are few and are compared separately, without a route dump.

An IPv6 dump can skip routes while the table changes. That causes only a redundant write, and is why a repair is not
followed by a verifying comparison: under churn, that could raise a false alarm. The alarm counts repairs instead.

## Measurements

950,000 routes, on a 32-core machine with a load of 13 to 25. The versions ran alternately, each run on a new seed.

| Seconds | v0.2.0 | With reconciliation |
|---|---|---|
| Install | 7.85, 9.51, 7.77 | 8.06, 8.58, 8.63 |
| Failover | 0.153, 0.137, 0.115 | 0.137, 0.129, 0.160 |
| Move back | 8.06, 6.84, 6.71 | 6.87, 6.82, 7.26 |
| Repair one deleted route | never | 1.74, 2.00, 2.17 |
| Repair all, after the last deletion | never | 1.98, 3.05, 3.22 |

The ranges overlap; three runs on that machine cannot show a difference of a few percent. Deleting all routes one by one took
about 65 s, and the repair kept up with it. The first benchmark used `ip route flush`, which gave up after 35 s because the
routes kept returning.

## Lost events

After an overflow, v0.2.0 read the kernel's state and then applied the events that were still queued. Those precede the
lost ones, so a deleted IGP route came back. The socket is now emptied first. Links that are still up keep their
generation, so an overflow no longer rewrites the whole table.

## Nexthop objects

A route's copy of its object's gateways is absent with `nexthop_compat_mode = 0`, and stale after a group loses a member in
either mode. Routes now keep only the ID, which is expanded from a copy of the objects when a next hop is resolved.
