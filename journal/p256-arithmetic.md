# Batch P-256 arithmetic

## Problem

A signed route costs about 4.5 verifications and one signature. With `crypto/ecdsa`, which the
`baseline` tag uses, these take 90-100 µs and 42-48 µs each on the development machine.

All figures are from one core of a shared, loaded Zen 5 virtual machine at about 3 GHz, where single
timings vary by 50%. Variants were therefore interleaved in one process, 60 times each, and medians
are given. The workload is 600 Zipf keys and batches of 512 unless stated.

## Design

Both operations sum table entries, so one routine, `sumColumns`, serves both. A backend supplies
element-wise kernels on slices, and the formulas are generic Go. Generating each whole formula as
assembly was not tried; the kernels that fuse a subtraction into a product take part of that gain.

- Signed odd digits. No digit is zero, so no term is the point at infinity: signing needs no masked
  additions, and recoding has no carries.
- Keys with different tables share a vector. A short lane adds known multiples of G and subtracts
  their logarithm from u1, so verification needs no masks either.
- Affine additions with a shared inversion while a round repays that inversion, then XYZZ.
- One constant-time Bernstein-Yang division (2.1 µs) for signing and verifying. A variable-time one
  was not written: divisions are about 5% of a large batch, and the signer cannot misuse what does
  not exist.
- Exceptional lanes go to `crypto/ecdsa`, not to a second set of formulas.

## Each change by itself

Each row removes one feature and is compared with the complete code in the same run. Times are ns
per signature, without SHA-256 and DER.

| Removed | Verify: without / with | Sign: without / with |
|---|---|---|
| IFMA (`amd64-adx`; consecutive runs) | 8,300 / 2,007 | 8,521 / 1,249 |
| ADX (`portable`; first version, 8 keys, one run) | 19,331 / 8,332 | 31,675 / 9,676 |
| Batching (batch of 1; consecutive runs) | 15,124 / 1,914 | 17,570 / 1,261 |
| Prefetching | 2,555 / 2,007 | not used |
| Prefetching, batch of 1 | 21,369 / 15,124 | not used |
| Vectorized recoding | 2,244 / 2,007 | 1,432 / 1,249 |
| Affine rounds, IFMA | 2,116 / 2,007 | 1,427 / 1,249 |
| Affine rounds, ADX | 10,694 / 8,300 | 11,077 / 8,521 |

Batches of 2, 4, 8, 16 and 64 verified in 11.5, 4.8, 2.8, 2.3 and 2.2 µs per signature. One
signature uses the ADX backend, because a vector of any occupancy takes about 20 µs.

Sixteen-lane SHA-256 on inputs of 18-414 bytes takes 101-119 ns against 281-304 ns for
`crypto/sha256` at 256 messages, and 158-168 against 269 ns at 16. At 8 messages it lost (323-386
against 245 ns), so it starts at 11.

## Options that lost

| Option | Verify ns: option / chosen |
|---|---|
| Prefetching a whole round ahead, during the backward pass | 1,807 / 1,686 |
| The same, spread between all six multiplications | 1,883 / 1,686 |
| Loading accumulators on first use, with two prefetch streams | 2,007 / 1,998 |
| `PREFETCHT0`, `PREFETCHNTA` (consecutive runs) | 2,112 and 2,232 / 2,072 |
| 1,024 or 6,144 additions per inversion, against 3,072 | 2,098 and 1,944 / 1,914 |
| Strips of 4 vectors, against 16 | 2,093 / 1,897 |

Wrong guess: that evenly spread prefetches would hide memory latency behind arithmetic. Bursts are
faster. The likely cause is that a prefetch that misses the TLB stalls until its page walk ends, and
only a burst overlaps those walks. The machine has no performance counters to confirm this.

## Roofline

A field multiplication is 70 IFMA instructions per eight lanes: 35 cycles, or 1.46 ns per lane. The
kernel takes 1.87 ns. Signing needs about 240 multiplications and verification about 270, a floor of
0.35 and 0.40 µs. The best runs took 0.80 and 1.20 µs. In a profile of verification, field kernels
are half of the time, and prefetching and gathering table entries a quarter.

## Result

`pathseal bench crypto`, one run per seed, as speedup over `crypto/ecdsa` in the same run:

| Backend | Verify | Verify from cold tables | Sign |
|---|---|---|---|
| `avx512-ifma` | 43.7, 44.0, 44.8, 46.3 (2.07-2.31 µs) | 29.8-36.0 | 38.5, 39.9, 40.1, 43.5 (1.09-1.20 µs) |
| `amd64-adx` | 10.6, 10.7, 10.9 | 7.1-9.4 | 5.5, 5.7, 6.2 |

With IFMA, batches of 64, 8 and 1 verify 35.6, 21.5 and 3.7 times faster and sign 31.0, 14.6 and 2.2
times faster (one run each, under heavy load).

## Checks outside CI

- Random and corrupted signatures against `crypto/ecdsa`, seed 20270108: 10,001,933 on `avx512-ifma`,
  10,002,245 on `amd64-adx` and 10,002,636 on `portable`, a third of them invalid. No disagreement.
- Signing time, fixed against random secrets, 200,000 samples for each backend at batches of 8 and
  32, on a loaded machine: |t| from 0.77 to 1.95, against a threshold of 4.5. A control with one
  variable-time inversion gave 8.9 to 124.
- Removing the check for zz = 0, for r < p - n, for the range of r, for the range of s or for a zero
  in a shared inversion makes a constructed test fail in each case.
- `ParseDER` was fuzzed for ten minutes (5.3 million inputs). The tests pass for arm64 under QEMU.
