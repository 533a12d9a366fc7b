# Aggregate verification with hints

## Problem

P-256 was 40% of a storm's CPU time with IFMA and most of it without. A router verifies about 2.3
signatures per re-signed route, under few keys. Each took 40 to 64 additions of table entries that miss the cache.

## Method

The machine was a Zen 5 guest with a load of 50 to 300 on 32 cores, where consecutive runs differed by
50% even in thread CPU time. The variants of one row therefore ran at the same time, pinned to one core, for 4 s.
Identical code then agreed within 1%. Compare only within a row. Times are ns of thread CPU time per
signature, without SHA-256, and each row is one run.

## Design

With R = (r, hint), a batch is one multi-scalar multiplication with 128-bit coefficients, by Pippenger's method.

- Sixteen windows of signed odd 8-bit digits give 2,048 buckets. The buckets, sorted by length, are the columns of
  the existing `sumColumns`, so the equation needed no new assembly.
- Points with known logarithms fill empty buckets and level the buckets of a vector, so no addition needs a mask.
- Buckets are weighted by seven rounds of halving. The usual running sum is serial.
- The other side of the equation is one ordinary verification per key.
- R = ±R′ is detected as a zero in a shared inversion, and the batch falls back. There is no second set of formulas.
- Single verification now ends in affine coordinates and returns the hint, so a router can forward hints that it did not receive.

Six keys, against single verification with prebuilt tables of 832 KiB per key and 5 MiB for the generator:

| Backend | Single | 256 hinted | 512 | 2,048 | 4,096 |
|---|---|---|---|---|---|
| IFMA | 1,181-1,438 | 1,232-1,595 | 845-1,052 | 583-756 | 559-742 |
| AVX2 | 3,017-5,114 | 2,412-4,000 | 1,766-2,921 | 1,381-2,274 | 1,352-2,260 |

These are the ranges of three runs. With IFMA the equation only ties at 256. It starts at 192 all the same,
because it needs no wide table for a new key. With 600 Zipf keys and SHA-256, `bench crypto` takes 1,223-1,323 ns
with hints and 1,994-2,022 ns without.

| Later change | Before / after, IFMA | AVX2 |
|---|---|---|
| 16-bit bucket members filled window by window, and a cache in front of the key map (4,096) | 729 / 678 | 1,750 / 1,707 |

## Tables for a storm without hints

Hints are not sent between sites. Three new keys, 524,288 signatures, batches of 2,048, table builds included:

| Backend | 5 MiB after 100,000 uses | Sorted by key | At most 832 KiB | 2.75 MiB after 40,000 | 5 MiB after 15,000 | 32 MiB after 15,000 |
|---|---|---|---|---|---|---|
| IFMA | 1,230 | 1,220 | 1,316 | 1,246 | 1,193 | 1,115 |
| IFMA | 1,314 | 1,299 | 1,367 | 1,299 | 1,222 | 1,105 |
| IFMA | 1,259 | 1,257 | 1,280 | 1,219 | 1,173 | 1,070 |
| AVX2 | 3,593 | 3,537 | 3,836 | 3,526 | 3,294 | 3,172 |

The 5 MiB table now comes after 25,000 uses, about where it repays its build. With 600 keys that raised the cold
speedup from 34.4, 38.1, 38.7 to 38.7, 40.0, 41.9. The widest tables gain another 4-10% but take 128 MiB per router, so they lost.

## Options that lost

| Option | Why |
|---|---|
| A one-bit hint | On paper: the square root takes about 264 multiplications, as many as a whole verification |
| A window width that follows the batch | On paper: 10 bits save 12% of the additions at 4,096 and 4% at 2,048, with three times the buckets in the cache |
| Coefficients from permutations, for buckets of equal length | They are not independent, so the soundness argument no longer applies |
| One equation per window, without doublings | On paper: 16 ordinary verifications per key cost more than 120 doublings |
| An odd stride between windows, against conflicts in the L1 cache | 624, 663, 603 against 622, 660, 604 |
| 32-bit bucket lengths; no inlining of `loadReferences` | Each under 2% |
| Fixed-size copies in `AppendDER` | 20.2 against 21.8 ns |

Wrong guess: 0.4 µs per signature, from the count of additions. Additions are only about 40% of the time.
Gathering points is 12%, distributing them about 10%, and the rest is spread over the curve check, the scalars and 30 divisions.

## Checks outside CI

- Against `crypto/ecdsa` on commit 6e4847f, seed 20270110, with every batch on all three backends: 10,002,823 signatures
  without hints, a quarter of them invalid, and 10,012,874 with hints. A hinted batch had at most two corrupted items;
  5,728,412 signatures were in batches that did not fall back, and 4,751 batches fell back. No verdict or hint differed.
- `FuzzVerifyHinted` ran for eight minutes: 52,367 batches, no failure.
- A constructed test fails if the curve check, the fresh seed, the check y < p, the comparison of y or the bound on
  fillers is removed.
