# Model review of hinted verification and the vector backends

A model that wrote none of the code read the changes to `internal/crypto` from f6b5ba2 to 6e4847f: the aggregate
equation, buckets and fillers, packed rows, and the generators of the AVX2, IFMA and division kernels.
It found no defect. `go generate` reproduces the assembly.

| Condition | How it is met |
|---|---|
| (r, y) is on the curve | Checked per item, with 0 < y < p. Any other hint means single verification. |
| Fresh, secret 128-bit coefficients | AES-CTR under a new random seed for each equation |
| R = ±R′, and the point at infinity | A zero denominator fails the equation, and each item is verified by itself. |
| x(R) = r + n | Such an r goes to `crypto/ecdsa`. |
| The fillers' logarithms are public | Their exact contribution is added to the other side, so they cannot offset an error. |

## Constructed cases

`related_points_test.go` signs with `math/big` and compares all three backends with `crypto/ecdsa`:

- commitments that equal fillers, their negations, small multiples of G, powers of two, or the key itself;
- one key in two objects, its negation, G and a filler as keys, with errors that cancel between keys;
- an exceptional signature at each index of batches of 2 to 9, beside a forged one;
- nonces of equal digits in batches of 1 to 17, whose signatures must equal those of `math/big`.

## Constant-time signing

- The assembly has no gather, masked load or division instruction. All 86 conditional jumps test a loop counter.
  Secret digits control only permutations and blends; the address of a block depends on the row.
- Signing ran under `-covermode=count` with six sets of key and nonces (3, n − 1001, and four random ones), in nine
  batch sizes on each backend. The counts of all 580 blocks were identical. That shows no secret branch in the source,
  and says nothing about branches that the compiler adds.
- `TestSigningTime -timing-samples 30000` on a loaded machine gave |t| from 0.38 to 2.59 in its nine cases. The test
  failed, because one control, the portable backend with batches of 32, reached only 3.66 of the required 4.5. That
  case is inconclusive. The other controls were above 26.
