# Review of the P-256 arithmetic

This is a model review of `internal/p256` and `internal/shabatch` by a reviewer that wrote neither. It
read the Go code and the assembly generators, derived the bounds again and added tests. It is neither a
human audit nor a proof, and it did not read the generated assembly or the compiler's output.

## Findings

No wrong result was found.

| Finding | Action |
|---|---|
| Signing cleared its nonces, but the pooled workspace kept the private scalar, nonce inverses and the selected table entries, also after a rollover. Each reveals the key. | Fixed: every scratch buffer, including outgrown ones, is zeroed after each chunk. The cost was below the noise of a shared machine (best of three at batch 512: 1.02 µs before, 0.95 µs after). |
| Stack copies, the AES key schedule and the SHA-256 state are not erased, and neither is a replaced private key on the Go heap. | Go offers no stable way to do it. The manual treats router memory as secret. |
| Without AES instructions, Go's AES indexes tables by its key, which is the nonce seed. | Documented. Each seed is used once. |
| The test of extreme IFMA limbs checked their bounds but not their values. | `TestVectorKernelsOnExtremeLimbs` compares eight kernels with `math/big`. |
| The packed division steps have no spare bit and were tested only through whole divisions. | `TestPackedStepsDoNotOverflow` compares all 2^20 values of g, from six starting states, with unpacked steps. |
| An exceptional affine addition restarts its chunk, so a key's owner can make one signature cost up to one pass over 512. | Left. Each restart removes a signature, and a batch holds one peer's routes. |

## Bounds

| Code | Argument |
|---|---|
| `runPackedSteps` | A matrix entry is at most 2^20 and never reaches -2^20, because it is the mean of an earlier entry above -2^20 and one not below it. Two entries of a column are never both of magnitude 2^20, so the sum in the top field stays below 2^63. |
| `divide` | 600 steps exceed the published bound of 590, which was taken as given. d and e stay in (-2m, m), so two conditional additions normalize the result. |
| IFMA products | A limb sums fewer than 20 terms below 2^52. A gathered coordinate (below 16p) is multiplied only by a value below 3p in `addMixed`, `doublePoints` and `addStrips`, so a product is below 4p. |
| `reducePartially` | The lowest input, x² - a - 2b, is above -48p. The result is near [2^256, 2^257], so it is positive and the top limb needs no mask. |
| `storeIFMA` | The factor is below 2^225, so one subtraction reduces fully. Every test for zero or equality uses stored values. |
| ADX and portable | Operands are fully reduced, and the accumulator has a sixth word for the carry. |
| `shabatch` | Padding touches at most the last 72 bytes, which are zeroed first. A finished lane is masked. |

## Exceptional cases

| Case | Handling | Test |
|---|---|---|
| P = ±Q | A zero in the shared inversion, or ZZ = 0, sends the lane to `crypto/ecdsa`. | `TestEqualAndOppositePointsInValidSignature` |
| Point at infinity | ZZ is tested before X = r·ZZ. | `TestPointAtInfinityIsRejected` |
| Zero in a batched inversion | r and s are range-checked first, and surplus lanes repeat a real one. | `TestOutOfRangeScalarsAffectOnlyTheirItem` |
| x(R) = r + n, digest ≥ n, u1 = 0 | A small r goes to `crypto/ecdsa`. Digits are odd, and 0 is recoded as -n. | `TestReductionModuloOrder`, `TestScalarsWithZeroWindows` |
| Zero represented as p | See `storeIFMA`. | `TestPartlyReducedZeroIsDetected` |
| DER, keys off the curve, shared SKI | Strict parser; `crypto/ecdsa` checks keys; the router tries each key. | `FuzzParseDER`, `TestNewPublicKeyRejectsInvalidPoints`, `TestEveryKeyThatSharesAnSKIVerifies` (new) |
| Secret-dependent timing | The schedule depends only on the batch size. Lookups read whole windows. The only branches on secrets reject a whole chunk, whose nonces are discarded. | `TestSigningUsesNoIndexedLookup` |
| Repeated entropy | The seed covers the key and all digests in order, so an equal nonce implies an equal signature. | `TestNoncesDependOnKeyDigestAndEntropy` |

## Lifetime of mapped tables

A reference is an integer and keeps nothing alive. A key's table is reachable through `workspace.jobs`
until its chunk ends, the generator's through `runtime.KeepAlive`, and one under construction through
the return value. Eviction only drops a pointer, and the mapping goes when the table is collected.
