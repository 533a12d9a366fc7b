// Package p256 signs and verifies ECDSA P-256 signatures in batches.
//
// Both operations are sums of precomputed multiples of a point. The signatures
// of a batch share their modular inversions and, with AVX-512 IFMA, run eight to
// a vector. The curve logic is written once over a backend, which is chosen at
// run time. Verification takes variable time; signing takes constant time.
package p256

//go:generate go run ./asmgen -out kernels_amd64.s -stubs kernels_amd64.go -pkg p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"sync"
)

// generatorPoint is G in Montgomery form.
var generatorPoint = entry{
	{0x79e730d418a9143c, 0x75ba95fc5fedb601, 0x79fb732b77622510, 0x18905f76a53755c6},
	{0xddf25357ce95560a, 0x8b4ab8e4ba19e45c, 0xd2e88688dd21f325, 0x8571ff1825885d85},
}

var getProcessCache = sync.OnceValue(func() *tableCache { return newTableCache(DefaultTableBudget) })

// SetTableBudget limits the memory of the verification tables in the process and
// evicts tables that exceed it. The minimal tables are outside the budget: 4 KiB
// for each key in use, and less than 300 KiB for the generator.
func SetTableBudget(bytes int) { getProcessCache().setBudget(bytes) }

// TrimTables ends an interval, which should last a few seconds. After one with fewer than 32,768 verifications, it limits
// the tables to a quarter of the budget until an interval reaches that count. It keeps those that are used most.
func TrimTables() { getProcessCache().trimTables() }

// TableBytes returns the memory that is charged to the table budget.
func TableBytes() int { return getProcessCache().getUsedBytes() }

// BackendName returns "avx512-ifma", "amd64-avx2" or "portable".
func BackendName() string { return getEngines()[0].getName() }

// PublicKey is a point on the curve, with a table that grows as the key is used.
// A router holds thousands, so it refers to no other object until it is used.
type PublicKey struct {
	cached  cachedPoint
	encoded [65]byte
}

// NewPublicKey parses a 65-byte SEC 1 point and checks that it is on the curve.
func NewPublicKey(uncompressed []byte) (*PublicKey, error) {
	key := &PublicKey{}
	if err := key.SetPoint(uncompressed); err != nil {
		return nil, err
	}
	return key, nil
}

// SetPoint is NewPublicKey in the memory of k, which must be the zero value. An error leaves it so.
func (k *PublicKey) SetPoint(uncompressed []byte) error {
	if _, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), uncompressed); err != nil {
		return fmt.Errorf("invalid P-256 public key: %w", err)
	}
	k.cached.point, k.encoded = decodePoint(uncompressed), [65]byte(uncompressed)
	return nil
}

// GetPoint returns the uncompressed point.
func (k *PublicKey) GetPoint() [65]byte { return k.encoded }

func (k *PublicKey) convertToStandard() *ecdsa.PublicKey {
	standard, _ := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k.encoded[:]) // SetPoint has checked it.
	return standard
}

// decodePoint converts a validated uncompressed point.
func decodePoint(uncompressed []byte) entry {
	var point entry
	for i := range point {
		decodeWords(&point[i], uncompressed[1+32*i:])
		fieldPrime.mul(&point[i], &point[i], &fieldPrime.rSquared)
	}
	return point
}

// Release returns the key's table to the budget. The key remains usable, also
// by calls that are in progress.
func (k *PublicKey) Release() { getProcessCache().releasePoint(&k.cached) }

// A Hint is the y coordinate of the point R = u1*G + u2*Q of a signature, as 32
// big-endian bytes, or zero if it is unknown. It is public: anyone can compute it
// from the signature. Hints make verification faster and never change its result.
type Hint [32]byte

// VerifyItem is one signature to verify. VerifyBatch sets Valid, and replaces Hint,
// which may hold any value, by the correct one. That is zero for an invalid
// signature, and for one that was constructed to need complete formulas.
type VerifyItem struct {
	Key       *PublicKey
	Digest    [32]byte
	Signature Signature
	Hint      Hint
	Valid     bool
}

// VerifyBatch sets Valid and Hint in every item. An item with a nil Key is invalid.
// It runs on the calling goroutine and is safe for concurrent use.
//
// If enough items have hints, one aggregate equation checks them. aggregateFailed
// reports that they then needed single verification as well, because of an invalid
// signature, a negated hint or an exceptional addition.
func VerifyBatch(items []VerifyItem) (aggregateFailed bool) {
	return getEngines()[0].verifyBatch(getProcessCache(), items)
}

// verifyComplete decides the item with the complete formulas of crypto/ecdsa.
func (item *VerifyItem) verifyComplete() {
	digest := item.Digest
	item.Hint = Hint{}
	item.Valid = ecdsa.VerifyASN1(item.Key.convertToStandard(), digest[:], item.Signature.AppendDER(make([]byte, 0, MaxDERLength)))
}

// PrivateKey is a P-256 signing key.
type PrivateKey struct {
	encoded [32]byte // d, big-endian
	scalar  words    // d in Montgomery form
}

// NewPrivateKey converts a P-256 key for batch signing.
func NewPrivateKey(key *ecdsa.PrivateKey) (*PrivateKey, error) {
	if key == nil || key.Curve != elliptic.P256() {
		return nil, errors.New("private key is not a P-256 key")
	}
	encoded, err := key.Bytes()
	if err != nil {
		return nil, fmt.Errorf("invalid P-256 private key: %w", err)
	}
	defer clear(encoded)
	k := &PrivateKey{encoded: [32]byte(encoded)}
	decodeWords(&k.scalar, encoded)
	groupOrder.mul(&k.scalar, &k.scalar, &groupOrder.rSquared)
	return k, nil
}

// Format keeps the key out of logs and error messages.
func (PrivateKey) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprint(state, "p256.PrivateKey(redacted)")
}

// SignBatch writes the signature of digests[i] to signatures[i].
// It is safe for concurrent use.
func (k *PrivateKey) SignBatch(digests [][32]byte, signatures []Signature) {
	getEngines()[0].signBatch(k, digests, signatures, nil)
}

// SignBatchWithHints is SignBatch that also writes the hint of signatures[i] to hints[i].
func (k *PrivateKey) SignBatchWithHints(digests [][32]byte, signatures []Signature, hints []Hint) {
	getEngines()[0].signBatch(k, digests, signatures, hints[:len(digests)])
}
