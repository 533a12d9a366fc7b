# Verification table sizes

## Problem

A wider table means fewer additions, but about 600 routers with up to 600 keys each share a machine.
One 256 KiB table per key would take 90 GB.

## Decision

A table grows with its key's use count, within a process-wide budget, and eviction compares the
additions saved per byte. The first version, with eight keys and a 5 MiB generator table, verified
in 4.2, 2.8 and 1.8 µs with key tables of 2, 32 and 86 KiB; wider ones were within that run's noise.

The 2 KiB table is a comb with 16 passes. Without it, a key that does not fit the budget would need
`crypto/ecdsa`, at over 20 times the cost.

Verification speedup in `pathseal bench crypto` with 600 Zipf keys, one run each below 256 MiB:

| Budget | 16 MiB | 32 MiB | 64 MiB | 256 MiB (110 used) |
|---|---|---|---|---|
| Speedup | 32.3 | 39.2 | 39.3 | 43.7-46.3 |

## Steps

Four seeds, with the four variants running side by side. Each row adds one change.

| Variant | Tables | Verification speedup |
|---|---|---|
| Tables packed into shared huge pages | 150 MiB | 40.6, 40.7, 41.6, 42.7 |
| Prefetch the table headers of a batch | 150 MiB | 40.9, 42.1, 43.3, 46.0 |
| About double the use counts at which tables grow | 110 MiB | 42.0, 43.5, 43.9, 45.0 |
| One mapping per table, huge pages from 2 MiB (kept) | 110 MiB | 43.7, 44.0, 44.8, 46.3 |

## Wrong guesses

- The first thresholds counted only the arithmetic of a build. In a virtual machine the first touch
  of a page costs much more: page faults were up to a tenth of verification time.
- Shared huge pages gained 8% on prebuilt tables (1,544 against 1,686 ns; 1,727 ns on the Go heap)
  and nothing once builds were counted. That allocator is in the commit "Pack verification tables
  into shared huge pages" and was removed by "Map each verification table separately again".
