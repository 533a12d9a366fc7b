// Package p256 signs and verifies ECDSA P-256 signatures in batches.
package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
)

// PublicKey is a point on the curve, with a table that is built on demand.
type PublicKey struct {
	standard *ecdsa.PublicKey
}

// NewPublicKey parses a 65-byte SEC 1 point and checks that it is on the curve.
func NewPublicKey(uncompressed []byte) (*PublicKey, error) {
	standard, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), uncompressed)
	if err != nil {
		return nil, fmt.Errorf("invalid P-256 public key: %w", err)
	}
	return &PublicKey{standard: standard}, nil
}

// Release returns the key's table to the budget. The key remains usable.
func (k *PublicKey) Release() {}

// SetTableBudget limits the memory of all verification tables in the process.
func SetTableBudget(bytes int) {}

// TableBytes returns the memory that verification tables occupy.
func TableBytes() int { return 0 }

// BackendName names the arithmetic in use.
func BackendName() string { return "stdlib" }

// VerifyItem is one signature to verify. VerifyBatch sets Valid.
type VerifyItem struct {
	Key       *PublicKey
	Digest    [32]byte
	Signature Signature
	Valid     bool
}

// VerifyBatch sets Valid in every item. An item with a nil Key is invalid.
// It runs on the calling goroutine and is safe for concurrent use.
func VerifyBatch(items []VerifyItem) {
	var buffer [MaxDERLength]byte
	for i := range items {
		item := &items[i]
		item.Valid = item.Key != nil && ecdsa.VerifyASN1(item.Key.standard, item.Digest[:], item.Signature.AppendDER(buffer[:0]))
	}
}

// PrivateKey is a P-256 signing key.
type PrivateKey struct {
	standard *ecdsa.PrivateKey
}

// NewPrivateKey converts a P-256 key for batch signing.
func NewPrivateKey(key *ecdsa.PrivateKey) (*PrivateKey, error) {
	if key == nil || key.Curve != elliptic.P256() {
		return nil, errors.New("private key is not a P-256 key")
	}
	if _, err := key.Bytes(); err != nil {
		return nil, fmt.Errorf("invalid P-256 private key: %w", err)
	}
	return &PrivateKey{standard: key}, nil
}

// SignBatch writes the signature of digests[i] to signatures[i].
// It is safe for concurrent use.
func (k *PrivateKey) SignBatch(digests [][32]byte, signatures []Signature) {
	for i := range digests {
		der, err := ecdsa.SignASN1(rand.Reader, k.standard, digests[i][:])
		if err != nil || !ParseDER(der, &signatures[i]) {
			panic(fmt.Sprintf("p256: crypto/ecdsa failed to sign with a validated key: %v", err))
		}
	}
}
