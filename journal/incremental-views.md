# A view change in proportion to the changed keys

## Problem

A router held its keys, records and missing keys in sorted slices and maps, and copied, compared or sorted all of them for each change and cache.
In profiles of routers at full size, views were 30% of a minor key's emergency and garbage collection 35%. In an order they were about 20% and 27%.
Keys were also 40% of the objects that each collection marked: nine objects for each.

## Decision

`keytable.Table` is immutable, and has 64 branches of 64 sorted buckets. The ASN selects the bucket. A change copies the changed buckets and their branches, and a comparison skips the memory that two versions share.
The RTR client's keys, the view's keys, records and withdrawals, the snapshot's keys and retirements, and each peer's list of missing keys are such tables.

No step passes a delta to the next. Each compares two versions, so a reset, a failover or a skipped view takes the same code as one changed key.
A view checks only the keys that differ from the previous view's, and those whose record has changed. The missing keys stay ranked by time, where a new one is near the end.

| Option | Why not |
|---|---|
| Pass each RTR delta along | The view alternates between caches at different serials, so each consumer would need a full path too. |
| A persistent B-tree | Its shape depends on the order of changes. Two caches' equal keys would share no nodes, and each change of the selected cache would compare all keys. |
| One mutable map under a lock | Validation reads a snapshot without a lock, and the order of a view's steps relies on that. |
| Parse a key at its first use | A key that is not on the curve must be known when the view is applied. One object for each key gains as much for the collector. |

## Own gains

Each change ran in turn with its parent, or beside it, on a machine with a load average of 100 to 700. "Order" is `BenchmarkFederationEmergency`, in CPU ms and allocated MB for each router. It includes the scripted caches and the probes.

| Change | Own gain | Price |
|---|---|---|
| Tables | `BenchmarkAdoptOneRollover`: 8.2, 8.3, 8.1 ms to 0.084, 0.080, 0.083; 3.3 MB to 46 kB. It no longer includes the lists for the peers, which have moved to the snapshot. **Order: hardly any,** 1,624, 1,579, 1,582 ms to 1,547, 1,593, 1,496; 289 to 248 MB | A branch is 1.5 kB, so a table has up to 100 kB besides its items. |
| One object for each key, and fewer copies of a growing transfer | Order: 1,547, 1,593, 1,496 ms to 1,317, 1,291, 1,332; 248 to 213 MB. Garbage collection fell by a third. | A verification with the complete formulas parses its key again. |
| A batch's first tables share lanes and inversions | `BenchmarkVerifyNewKeys`: 6.3, 4.7, 7.4 µs to 3.8, 4.7, 4.1; 17.5 to 7.7 MB | |
| The table cache remembers its lowest utility | The same: 3.8, 4.7, 4.1 µs to 3.6, 3.7, 4.0. That is within the noise; the search was 5% of verification at full size. | |
| The garbage allowance is what the router allocates in 4 s, from 8 to 32 MiB | Order with one router in the process: 1,997, 2,026, 2,155 ms to 1,460, 1,356, 1,455; 104 to 108 collections to 47 to 51. Most of that garbage is the caches', so a router gains less. The start of a lab of 120 routers and 200,000 prefixes, on two seeds: 76, 73 CPU s to 68, 67 | Up to 24 MiB more heap while a router allocates over 2 MiB/s. That lab had 5.1, 5.3 GB of RSS against 5.2, 5.5 after its start, and 4.7, 4.6 against 4.8, 4.6 after 22 s. |

**The order benchmark shows little of the tables,** because its 72 views have 300 changes or none, and 300 changes touch a fifth of the buckets. What remains there is about 250 ms for each router, the first transfer included, and no function has a fifth of it.
The tables pay where views are many and small. They were not measured at full size here.

## Checks

`TestIncrementalViewsEqualFullComputations` and `TestIncrementalSnapshotsEqualFullComputations` compare each step with computations over all keys.
Once, the previous selector and this one also ran the same 1,500 random histories of 200 steps. Five differed. In each the previous one had raised `KeysVersion` once more, presumably for a record that expired at only one cache,
and in one it had thereby dropped three withdrawals older than a certificate's lifetime earlier.

## What still reads everything

- The expiry of a key, a record or a retirement scans its table once, without allocating.
- Each view scans the withdrawals for those that are old or only possibly revoked. Only a router behind standard caches has many.
- A cache of release 0.3.0 states its retired keys as one list.
- A change of the ROAs still copies an address family's table for each cache. A change of keys does not touch them.
- One network with most of the keys is one bucket, and costs what all keys did.
