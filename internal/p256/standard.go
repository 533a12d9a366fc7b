package p256

import (
	"crypto/ecdsa"
	"crypto/rand"
)

// standardEngine signs and verifies with crypto/ecdsa. It has no tables.
type standardEngine struct{ engine }

func (standardEngine) getName() string { return "stdlib" }

func (standardEngine) verifyBatch(_ *tableCache, items []VerifyItem) {
	for i := range items {
		if items[i].Valid = false; items[i].Key != nil {
			items[i].verifyComplete()
		}
	}
}

func (standardEngine) signBatch(key *PrivateKey, digests [][32]byte, signatures []Signature) {
	for i := range digests {
		der, err := ecdsa.SignASN1(rand.Reader, key.standard, digests[i][:])
		if err != nil || !ParseDER(der, &signatures[i]) {
			panic("p256: crypto/ecdsa failed to sign with a validated key")
		}
	}
}
