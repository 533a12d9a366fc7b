# The output queue, and export changes

## Problem

A sender had twelve overlapping sets of prefixes. Their rules stood in comments in six files, and the package had no
test. A drain report that omitted queued re-signs passed every test. Any change of an export policy queued the whole table,
so denying one prefix re-signed 950,000 routes at the router and again at every router downstream.

## Queue

`outputQueue` holds the sets and every operation on them, and reads no table, socket or clock. Its model test keeps each
prefix's state in plain arrays, and checks after each random step what the drain gate and End-of-RIB rely on, and that no
change is dequeued as a re-sign. The sender keeps what needs the table or the session: the change log, the best external
routes, and how each route was sent.

## Export changes

| Option | Verdict |
|---|---|
| Store each session's advertised attributes and compare | 4 bytes per route and session: 1.9 GB for 500 peers with full tables |
| Compare the two policies for every route, then switch | Misses a route that changes between the comparison and the switch |
| Switch, then compare | A compact re-sign that is sent in between has the new prepend count under the old path, and is invalid at the peer |
| Switch and mark every prefix as uncompared, then compare in chunks (kept) | An uncompared prefix that is dequeued is sent whole. The mark costs nothing: full blocks of a set take no memory. |

Denying one of 300 signed routes now sends one withdrawal and makes no signature. v0.2.0 sent 300 UPDATEs and made 299
signatures. The comparison itself was not timed on a full table.
