package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/node/config"
)

// MaxPEMBytes is the size limit of a certificate, key or request file.
const MaxPEMBytes = 1 << 20

const (
	certificateBlock = "CERTIFICATE"
	requestBlock     = "CERTIFICATE REQUEST"
	revocationBlock  = "X509 CRL"

	memberAuthorityBlock  = "PATHSEAL MEMBER AUTHORITY"
	memberRevocationBlock = "PATHSEAL MEMBER CRL"
)

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

// parseBlocks parses every PEM block of blockType and skips the other types.
func parseBlocks[T any](text []byte, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	var values []T
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func parseFirstBlock[T any](text []byte, blockType string, parse func([]byte) (T, error)) (first T, err error) {
	values, err := parseBlocks(text, blockType, parse)
	if err != nil {
		return first, err
	}
	if len(values) == 0 {
		return first, fmt.Errorf("no PEM block of type %q", blockType)
	}
	return values[0], nil
}

func requireP256(key any) (*ecdsa.PrivateKey, error) {
	if ecdsaKey, ok := key.(*ecdsa.PrivateKey); ok && ecdsaKey.Curve == elliptic.P256() {
		return ecdsaKey, nil
	}
	return nil, errors.New("private key is not an ECDSA P-256 key")
}

func parseKeyPair(certificatePEM, keyPEM []byte) (*tls.Certificate, *ecdsa.PrivateKey, error) {
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, nil, err
	}
	key, err := requireP256(certificate.PrivateKey)
	return &certificate, key, err
}

func readPEM(path string) ([]byte, error) { return config.ReadText(path, MaxPEMBytes) }
