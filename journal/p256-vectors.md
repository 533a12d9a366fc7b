# P-256 without IFMA, signing and small batches

## Problem

Without IFMA, about 88% of a storm was P-256 on one lane of MULX and ADX. Once [hints](p256-hints.md) had made
verification cheaper, signing mattered too, and so did the calls of one to six signatures from ordinary updates.
The method and units are those of that entry.

## Each change by itself

| Change | Measure | Before / after |
|---|---|---|
| Four AVX2 lanes of nine 29-bit limbs in place of ADX | One field multiplication, median of 41 | 18.4 / 9.4 |
| The same, with the division and lookups below | Verify, batch of 512 | 5,350 / 3,149 |
| | Verify, 4,096 hinted | 3,866 / 2,297 |
| | Sign, batch of 512 | 9,046 / 3,490 |
| A signing window of 8 bits in place of 7, IFMA | Sign, 512 | 748 / 687 |
| 7 bits in place of 6, AVX2 | Sign, 512 | 3,450 / 3,055 |
| The inner loops of division in assembly | One division | 2,391 / 1,668 |
| Packed rows and several XYZZ sums, IFMA | Verify 1, 2, 4, 6 | 14,067 / 8,855; 14,005 / 7,695; 6,157 / 4,037; 4,146 / 3,679 |
| | Sign 1, 2, 4, 6 | 20,388 / 10,731; 8,221 / 6,025; 5,557 / 5,150; 4,332 / 4,049 |
| The same, AVX2 | Verify 1, 2, 4 | 21,028 / 14,509; 13,706 / 8,722; 8,791 / 8,477 |
| | Sign 1, 2, 4 | 23,408 / 16,141; 16,530 / 14,913; 7,400 / 7,058 |

The wider windows became affordable because the constant-time lookup now permutes 32-bit values and serves two
vectors at once. Packed rows put several terms of one signature into the idle lanes. After that no batch size was
faster on ADX, which now does only serial work. Commit 8c51735 removed it as a backend. Converting values to and
from limbs without a multiplication was not timed by itself; the conversions had been 9% of a hinted batch.

## Options that lost

| Option | Result |
|---|---|
| Strips of 8, 4 or 2 vectors with more affine rounds | Signing 512 with IFMA: 1,305, 1,406, 1,511 against 1,286 |
| 1,024 or 2,048 additions per inversion | 724 and 691 against 687 |
| Floating-point FMA on 52-bit limbs in place of AVX2 integers | On paper about 230 instructions against 268; not built |
| One assembly kernel per point addition | Not built: each kernel's share of the profile already matches its share of the instructions |
| SHA-256 | Unchanged. It is 5% of a storm, at 109-160 ns per message against 259-295 ns for `crypto/sha256`. Two interleaved streams of SHA instructions, for processors without AVX-512, were not tried |

Wrong guess, in the first design: that 32-bit vector multipliers could not beat MULX.

## Roofline

At 3 GHz a field multiplication needs 1.46 ns per lane with IFMA (70 instructions on two ports) and 5.6 ns with AVX2
(268 instructions on four ports). On the loaded machine the kernels took 2.1 and 6.9 ns at best, and 2.7 and 9.4 ns at the median.

| Operation | Multiplications | IFMA: floor / best run, µs | AVX2 |
|---|---|---|---|
| Verify, 4,096 hinted | 115 | 0.17 / 0.56 | 0.64 / 1.35 |
| Verify | 277 | 0.40 / 1.10 | 1.55 / 3.02 |
| Sign | 194 with IFMA, 224 with AVX2 | 0.28 / 0.69 | 1.25 / 2.16 |

## Result

`pathseal bench crypto` in ns, three seeds. IFMA ran side by side with v0.1.0 on the loaded machine. The other rows ran
in turn on an otherwise idle EPYC without IFMA.

| | v0.1.0 | 6e4847f | Multiple of `crypto/ecdsa` |
|---|---|---|---|
| Verify, IFMA | 2,102, 2,046, 1,987 | 1,994, 2,022, 1,995 | 45.2-48.1 |
| Verify with hints, IFMA | | 1,323, 1,257, 1,223 | |
| Sign, IFMA | 1,101, 1,080, 1,068 | 943, 899, 857 | 47.3-47.9 |
| Verify, without IFMA | 7,537, 8,173, 7,796 | 4,486, 4,594, 4,569 | 18.8-19.2 |
| Verify with hints, without IFMA | | 2,183, 2,294, 2,227 | 37.7-39.4 |
| Sign, without IFMA | 6,194, 6,545, 6,362 | 2,500, 2,593, 2,567 | 14.2-14.8 |

## Checks outside CI

- Signing time, fixed against random secrets, 200,000 samples for each backend at batches of 2, 8 and 32: |t| from 0.31
  to 1.69, against a threshold of 4.5. The leaking control gave at least 9.2.
- The published vectors and the constructed hinted cases pass under QEMU as a Broadwell, which has no AVX-512, and as arm64.
