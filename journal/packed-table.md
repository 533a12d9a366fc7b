# Receiving and storing packed routes

## Problem

The packed format missed its targets for small sets and for ingest, a series with `--max-set-size 1` had no result, and the commit
of re-signs took 22% of the default storm's profile, all of it under the table's lock.

Unless stated, runs are on 6 cores of a busy Zen 5 guest with IFMA, with 10 ordinary updates a second. Single runs vary by 15%.

## Sets of one neither hang nor grow quadratically

The unchanged code finished 50,000 prefixes in 35 s. The earlier series had reached its own time limit. Every audit passed.

| Prefixes, aged | Code | Sets of 1: CPU s | Sets of 6: CPU s | v0.2.0: CPU s | Ratios |
|---|---|---|---|---|---|
| 50,000 | Before | 10.6 | | | |
| 100,000 | Sets of 1: changes 1 to 3; of 6: before. Both under `perf`. | 14.2 | 7.6 | 12.0 | 1.18; 0.63 |
| 200,000 | All four changes, and planned re-signs in egress | 32.9 | 13.7 | 23.7 | 1.39; 0.58 |
| 950,000 | 9e4d10c | 195 | 71 | not run | |

The targets, 1.25 and 0.25, are missed.

- An aged set of six has two paths on average, so the storm needs 0.39 of BGPsec's verifications and signatures. No storage reaches 0.25.
- Sets of one need as many verifications as BGPsec, which has hints within a site. Verification is 30 to 36% of the profile, and
  hints halve it, which would give about 1.2. They need a new negotiated record, and were not built.

## Each change by itself

1. **A batch verifies a repeated attestation once.** Equal digest, key and signature give an equal result. `bench ingest --only aged`
   with 400,000 routes took 2.00, 1.67 and 1.80 CPU seconds, against 2.10, 2.13 and 2.15. Re-signs have almost no repeats.
2. **Interned attestations are in a cache without removals.** A lookup checks that the offset is a live block with equal content.
   An evicted entry costs one more copy.
3. **A transaction prefetches for all its re-signs, one step at a time:** set index, sets, member indexes, candidates, groups, attestations.
   The earlier passes covered one re-sign, which has about ten misses per step, or one with small sets.
4. **`PrefetchRoutes` covers packed routes.** With sets of one, dequeuing fell from 9.1% to 7.9% of the profile. The storm's CPU time
   does not show it: 16.6, 16.1 and 18.5 s against 17.1, 20.4 and 15.9, on 100,000 fresh prefixes.

`BenchmarkCommitPackedResigns`, ns under the lock per route, without subscribers or a log:

| Build | Sets of 1 | Sets of 6 | Sets of 256 |
|---|---|---|---|
| Before | 473, 469, 756 | 351, 295, 471 | 97, 72, 72 |
| Change 2 | 702, 379, 568 | 253, 203, 299 | 64, 110, 79 |
| Changes 2 and 3 | 290, 242, 302 | 133, 120, 131 | 51, 37, 32 |

**The default storm did not get measurably faster.** On a quiet machine of 32 cores without IFMA, with 400,000 prefixes, changes 1 to 3 took
0.39, 0.33 and 0.38 s against 0.38, 0.36 and 0.32, and 7.8, 7.0 and 7.2 CPU seconds against 7.5, 7.8 and 6.8. So at that size, and without
IFMA, the commit does not set the re-sign time. A full table with IFMA was not compared.

## Variants that lost

They differed only in constants or a few lines, and were not committed.

| Variant | Result |
|---|---|
| Growing the cache by copying it into both halves | The surplus slots evicted 93% of the oldest tenth of 40,000 attestations. |
| Buckets of 8 slots at a load of 5 | 23% of those were evicted. With 16 slots at a load of 8 it is 1%. |
| Re-sign batches and transactions two to three times as long, for sets of one | 16.3, 18.1 and 14.2 CPU seconds against 16.6, 16.1 and 18.5: no clear gain. The update p99 was 46, 60 and 88 ms against 35, 36 and 205. |
| 32 MiB of key tables in place of 48: signed ingest | 482, 481 and 482 bytes per route against 502, 500 and 500. With IFMA, 15.1, 17.0 and 17.9 CPU seconds against 15.9, 17.4 and 16.2; without, 36.8 against 32.1 in one run. |
| 20 MiB: aged packed ingest, one run with IFMA | 181 bytes per route against 216, and 2.95 CPU seconds against 3.31 |

A smaller default for `key_table_mib` would meet the 500 bytes, but it trades 4% of the memory for up to 15% more CPU time without IFMA.

## Distance to the roofline

Aged packed ingest takes 215 bytes per route and gives 3.3 to 4.6 times BGPsec's routes per CPU second. Both targets are missed.

| Part of the RSS | Bytes per route |
|---|---|
| Attestations, of which the signatures themselves are about 47 | 55 |
| Key tables, with retired ones | about 58 |
| Go heap: batches and the verifier's scratch memory | 28 |
| Prefix index and candidates | 26 |
| The executable | 20 |
| Sets | 12 |
| Groups | 9 |

Signatures, key tables, prefixes and the executable alone are 151 bytes. A compact form for single-prefix attestations, inside their group,
would save 8 bytes per route by calculation, so it was not built.

Of the CPU time, verification is 36%, building key tables 8% and page faults 17%. On this guest that is 2.1 s, and a fifth of BGPsec's time
is 2.3 to 3.1 s. Signed ingest stayed at 16 to 18 times the `crypto/ecdsa` ceiling.

Also not built:

- A shared head for the groups of one (set, path). The subscribers and the log's sample need a visit to each route anyway, and the first
  rollover must free each group's old attestations. The misses on groups and attestations were 4% of the storm's profile.
- Verifying once across sessions. The storm's routers have 1.13 routes per prefix, so at most 12% of the verifications can repeat.
