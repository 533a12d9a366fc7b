# Halving a signing router's memory

## Problem

With every router signing and 950,000 prefixes, a router's RSS was 95 MB fresh and about 200 MB aged. The target is half of v0.3.0's aged
figure, and the roofline is about 86 MB.

Unless stated, a figure is the mean RSS of the 24 routers of `lab init --preset storm --direct`, 30 s after `lab age`. The machine had
32 cores with IFMA and a load average of 150 to 750, which RSS tolerates and times do not.

| Part of the median router, MB, from `/proc/PID/smaps` | Fresh | Aged, before | Aged, after |
|---|---|---|---|
| The executable, which processes share | 22 | 23 | 23 |
| Prefix index and candidates | 23 | 23 | 23 |
| Sets | 12 | 12 | 10 |
| Attestations, their cache, and groups | 3 | 43 | 8 |
| Key tables | 2 | 37 | 7 |
| Go heap | 23 | 41 | 10 to 13 |

The mappings have no names, so the table assigns them by size. The rest is the runtime's own memory and small arenas.

## Each change by itself

| Change | Seed 41 | 52 | 53 | 54 |
|---|---|---|---|---|
| v0.3.0 | | 200.5 | 193.3 | 196.1 |
| Main before this work | 202.5 | 205.3 | 191.9 | |
| 1. Cumulative attestations | 163.6 | | | |
| 2. Key tables and heap released after a burst | 101.2 | | | |
| 3. Compaction of packed routes | | 100.5 | 104.3 | 103.3 |
| 4. At most 256 KiB for a key at a low rate; no resident tails in the arena of sets | | 98.9 | 98.4 | |
| 5. A second collection before the release | | 97.8 | 99.8 | 99.8 |
| Ratio to v0.3.0 | | 0.49 | 0.52 | 0.51 |

The first two figures of seed 41 were read after 12 s. **The target is met on one seed and missed by 2 to 3% on two.** Private memory is 0.42 to 0.45
of v0.3.0's. The distance to the roofline is 12 to 14 MB. The peak during the ageing is 143 to 159 MB, against 196 to 203.

1. **A transit hop attests all members that its peer has on that path,** not only the one that changed, and the receiver moves them to the new
   group. This needs no further signature, message or feature bit. Replay protection is unchanged, because each added member is announced at that
   moment on the same path, as in a rollover. The 24 routers store 1.8 million signatures instead of 14.3 million. A v0.3.0 receiver does not merge, and stores
   104 bytes in place of 72 for such an attestation until its upgrade. Exports that prepend by prefix keep single attestations.
2. **Tables follow the rate of verifications.** The budget of 48 MiB stays for bursts, because a smaller one had cost up to 15% of the CPU time of
   signed ingest ([packed-table](packed-table.md)). By the mappings, tables and heap each gave about half of the 62 MB. The runtime would probably have returned that heap
   by itself, but had returned none after a minute.
3. **Compaction gains nothing in this lab:** its arenas had 2 MB of surplus pages. It matters when routes leave. After nine tenths of 100,000 routes are
   withdrawn, under a fifth of the arenas stays resident. All that belongs to a set moves in one transaction, which ends after about 4,096 routes.
4. The sets' 9 MB of blocks have about 50 sizes, so partial pages took 4 MB more. The two parts of this step were not measured apart.
5. No gain beyond the noise was measured.

## What it costs

`bench storm` on 32 idle cores without IFMA, seeds 7310 to 7312, in turn without and with changes 1 and 2. Every audit passed.

| | Before | After |
|---|---|---|
| RSS directly after the storm, GB | 4.78, 4.94, 4.83 | 2.98, 3.05, 2.93 |
| Re-sign time, s | 1.00, 0.94, 0.96 | 1.10, 0.85, 0.93 |
| CPU time, s | 21.4, 21.3, 21.1 | 22.5, 19.7, 21.0 |
| Cores for ordinary updates | 7.2, 6.6, 6.2 | 7.9, 6.3, 6.4 |
| Update p99 in the storm, ms | 33, 32, 26 | 33, 25, 33 |
| CPU time of the whole run, s | 749, 731, 675 | 765, 742, 709 |

The storm is unchanged within the noise. The whole run, which is mostly ageing, takes 1 to 5% more CPU time.
With all changes, signed ingest of 300,000 routes took 5.5, 5.7 and 5.2 CPU seconds against v0.3.0's 5.8, 5.3 and 5.6.

## Other measurements

- **1.5 million prefixes.** `continental --scale 0.02`, with 72 signing routers of 120, after change 3, one run on 12 cores: 99 MB fresh, 119 aged, 133 at the peak.
  Its routers know a fiftieth of the full preset's keys, and fewer of their routes may be signed, so this does not show that the target of 200 MB holds.
- **The first load of `bench customers`** is unchanged for a provider that sends v0.3.0's single attestations. With `--merged` and ten customers it is 193, 192 and 193 MB,
  against 976, 979 and 981 MB for v0.3.0 without the flag: 0.20. That is a gain of the upstream routers, which `--merged` models.
- **A rarely used key.** One verification with the 2 KiB table used one lane for 124 serial point operations. With a lane for each of its four windows it needs 79.
  Medians of 12 runs in turn: 39 to 28 µs with IFMA, and 46 to 40 µs without. Batches of four are unchanged, at 11 and 13 to 14 µs. A 32 KiB table gives 10 and 14 µs.
- **The rise of the storm's RSS since v0.3.0** ([host-faults](host-faults.md)) was 2 to 10 MB a router. Of that, 1.0 to 1.2 MB is the larger executable. Private memory
  differed by +3.7 and -2.7 MB on two seeds, so no further cause was found. One 5 MiB key table or one collection more or less would explain that much.

## What failed, and what was not built

- Halving the use counts alone thrashed: 600 keys at a steady low rate caused 7,925 builds in 200 intervals. Tables must also stop growing at the lower limit.
- Periodic re-signs of fragmented sets would have merged attestations too, at the price of signatures, messages and a timer at every hop.
- A 4 KiB minimal table would halve the doublings, and add 7 MB for 3,600 keys.
- Left: the attestations of five paths per set (5 to 9 MB), their cache (1 to 2 MB), the generator's table (5 MB), and the runtime's memory for 32 processors.
