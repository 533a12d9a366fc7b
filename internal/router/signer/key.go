package signer

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// Key is an immutable private key of a router.
type Key struct {
	SKI model.SKI
	// Point is the uncompressed public key.
	Point      [65]byte
	PrivateKey *p256.PrivateKey
	der        []byte
}

// ParseKey parses a P-256 key in PKCS #8 DER.
func ParseKey(der []byte) (*Key, error) {
	parsed, _ := x509.ParsePKCS8PrivateKey(der)
	ecdsaKey, isECDSA := parsed.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, errors.New("expected a P-256 key in PKCS #8")
	}
	privateKey, err := p256.NewPrivateKey(ecdsaKey)
	if err != nil {
		return nil, err
	}
	point, err := ecdsaKey.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	ski, err := rpki.ComputeSKI(&ecdsaKey.PublicKey)
	return &Key{ski, [65]byte(point), privateKey, der}, err
}

// LoadKeyFile reads a PEM key. Every error is a config.InputError.
func LoadKeyFile(path string) (*Key, error) {
	text, err := config.ReadText(path, identity.MaxPEMBytes)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != "PRIVATE KEY" {
		return nil, config.NewFileError(path,
			errors.New(`expected a PEM block "PRIVATE KEY" (PKCS #8); "openssl pkey" converts other forms`))
	}
	key, err := ParseKey(block.Bytes)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return key, nil
}
