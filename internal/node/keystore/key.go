// Package keystore holds the keys of authorities in PKCS #11 tokens and TPMs, and encodes a key or a reference to it as PEM.
package keystore

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"time"
)

// Algorithm is the type of a key. Both sign SHA-256 digests.
type Algorithm int

// The algorithms of RPKI CAs (RFC 7935) and of TLS authorities.
const (
	RSA2048 Algorithm = iota
	P256
)

const (
	rsaKeyBits = 2048

	privateKeyBlock, referenceBlock = "PRIVATE KEY", "PATHSEAL KEY REFERENCE"
	storeHeader, nameHeader         = "Store", "Name"

	// creationTimeout allows for the RSA key generation of a slow TPM.
	creationTimeout  = 3 * time.Minute
	signatureTimeout = 5 * time.Second
)

// ErrUnavailable is in the chain of each error that a store has caused.
var ErrUnavailable = errors.New("the key store is unavailable")

// Key is a crypto.Signer whose private half stays in a store. Only Sign contacts the store.
type Key struct {
	store     *store
	name      string
	algorithm Algorithm
	publicKey crypto.PublicKey
}

// GenerateKey returns a new key in the store at uri, or in memory if uri is empty.
func GenerateKey(uri string, algorithm Algorithm) (crypto.Signer, error) {
	switch {
	case uri != "":
		return CreateKey(uri, rand.Text(), algorithm)
	case algorithm == P256:
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	return rsa.GenerateKey(rand.Reader, rsaKeyBits)
}

// CreateKey returns the key with the given name, and generates it if the store at uri lacks it.
func CreateKey(uri, name string, algorithm Algorithm) (crypto.Signer, error) {
	return openKey(uri, name, algorithm, true)
}

// FindKey returns nil and no error if the store at uri has no key with the given name. A TPM has one for every name.
func FindKey(uri, name string, algorithm Algorithm) (crypto.Signer, error) {
	return openKey(uri, name, algorithm, false)
}

func openKey(uri, name string, algorithm Algorithm, createsKey bool) (crypto.Signer, error) {
	keyStore, err := getStore(uri)
	if err != nil {
		return nil, err
	}
	timeout := signatureTimeout
	if createsKey {
		timeout = creationTimeout
	}
	publicKey, err := runOperation(keyStore, timeout, func() (crypto.PublicKey, error) {
		return keyStore.device.loadPublicKey(name, algorithm, createsKey)
	})
	if err != nil || publicKey == nil {
		return nil, err
	}
	return &Key{store: keyStore, name: name, algorithm: algorithm, publicKey: publicKey}, nil
}

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return k.publicKey }

// Sign implements crypto.Signer, with PKCS #1 v1.5 or ECDSA. It verifies the signature, since the store may hold another key by now.
func (k *Key) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.SHA256 || len(digest) != sha256.Size {
		return nil, fmt.Errorf("signature options are %v with a digest of %d bytes, expected SHA-256", options, len(digest))
	}
	return runOperation(k.store, signatureTimeout, func() ([]byte, error) {
		signature, err := k.store.device.signDigest(k.name, k.algorithm, digest)
		if err == nil && !k.isValidSignature(digest, signature) {
			return nil, errors.New("it signs with another key than the referenced one: it has been replaced or cleared")
		}
		return signature, err
	})
}

func (k *Key) isValidSignature(digest, signature []byte) bool {
	if publicKey, isRSA := k.publicKey.(*rsa.PublicKey); isRSA {
		return rsa.VerifyPKCS1v15(publicKey, crypto.SHA256, digest, signature) == nil
	}
	publicKey, isECDSA := k.publicKey.(*ecdsa.PublicKey)
	return isECDSA && ecdsa.VerifyASN1(publicKey, digest, signature)
}

// ProbeKey returns an error if key is in a store that cannot sign with it now.
func ProbeKey(key crypto.Signer) error {
	if _, isStored := key.(*Key); !isStored {
		return nil
	}
	digest := sha256.Sum256([]byte("Pathseal key store probe"))
	_, err := key.Sign(nil, digest[:], crypto.SHA256)
	return err
}

// GetStoreURI returns "" unless key is in a store.
func GetStoreURI(key crypto.Signer) string {
	if stored, isStored := key.(*Key); isStored {
		return stored.store.uri
	}
	return ""
}

// EncodeKey returns a PEM block with a reference to a key in a store, and with the PKCS #8 encoding of any other.
func EncodeKey(key crypto.Signer) ([]byte, error) {
	if stored, isStored := key.(*Key); isStored {
		der, err := x509.MarshalPKIXPublicKey(stored.publicKey)
		headers := map[string]string{storeHeader: stored.store.uri, nameHeader: stored.name}
		return pem.EncodeToMemory(&pem.Block{Type: referenceBlock, Headers: headers, Bytes: der}), err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlock, Bytes: der}), err
}

// DecodeKey reads the first PEM block of text, which must be a result of EncodeKey for the expected algorithm.
func DecodeKey(text []byte, expected Algorithm) (crypto.Signer, error) {
	key, err := decodeBlock(text, expected)
	if err != nil {
		return nil, err
	}
	_, isRSA := key.Public().(*rsa.PublicKey)
	ecdsaKey, isECDSA := key.Public().(*ecdsa.PublicKey)
	switch {
	case expected == RSA2048 && !isRSA:
		return nil, fmt.Errorf("key has type %T, expected RSA", key.Public())
	case expected == P256 && (!isECDSA || ecdsaKey.Curve != elliptic.P256()):
		return nil, errors.New("private key is not an ECDSA P-256 key")
	}
	return key, nil
}

func decodeBlock(text []byte, algorithm Algorithm) (crypto.Signer, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != privateKeyBlock && block.Type != referenceBlock {
		return nil, fmt.Errorf("expected a PEM block of type %q or %q", privateKeyBlock, referenceBlock)
	}
	if block.Type == privateKeyBlock {
		key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if signer, isSigner := key.(crypto.Signer); isSigner || err != nil {
			return signer, err
		}
		return nil, fmt.Errorf("key has type %T, which cannot sign", key)
	}
	keyStore, err := getStore(block.Headers[storeHeader])
	if err != nil {
		return nil, err
	}
	if block.Headers[nameHeader] == "" {
		return nil, fmt.Errorf("key reference lacks the header %q", nameHeader)
	}
	publicKey, err := x509.ParsePKIXPublicKey(block.Bytes)
	return &Key{store: keyStore, name: block.Headers[nameHeader], algorithm: algorithm, publicKey: publicKey}, err
}
