package ca

import (
	"cmp"
	"crypto"
	"crypto/hkdf"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
)

// ErrKeyNotDerived means that no secret of the TLS authority yields the expected key.
var ErrKeyNotDerived = errors.New("the CA key was not derived")

// DeriveKey returns the CA key with the given key label, from a secret of the TLS authority beside
// keyFile. A standby CA and a restored backup therefore have every later key, and none is ever
// transferred. With expected nil it uses the current secret. If the authority has a key store,
// the secret yields only the name of a key in that store.
func DeriveKey(keyFile, label string, expected *rsa.PublicKey) (crypto.Signer, error) {
	directory := filepath.Dir(keyFile)
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("derive a CA key: %w", err)
	}
	secrets, err := authority.ListDerivationSecrets()
	if err != nil {
		return nil, err
	}
	keyStore := authority.GetKeyStore()
	if keyStore != "" && expected == nil {
		return keystore.CreateKey(keyStore, deriveKeyName(secrets[0], label), keystore.RSA2048)
	}
	var storeErr error
	for index := 0; keyStore != "" && storeErr == nil && index < len(secrets); index++ {
		var key crypto.Signer
		key, storeErr = keystore.FindKey(keyStore, deriveKeyName(secrets[index], label), keystore.RSA2048)
		if key != nil && expected.Equal(key.Public()) {
			return key, nil
		}
	}
	for _, secret := range secrets { // With a key store, these are the keys from before it was set.
		key, err := rpki.DeriveKey(expandSecret(secret, "RPKI CA key "+label))
		if err != nil {
			return nil, err
		}
		if expected == nil || expected.Equal(key.Public()) {
			return key, nil
		}
	}
	return nil, cmp.Or(storeErr, fmt.Errorf("%w from %s: copy that file from the CA that replaced the key",
		ErrKeyNotDerived, filepath.Join(directory, identity.AuthorityFileName)))
}

func deriveKeyName(secret []byte, label string) string {
	return hex.EncodeToString(expandSecret(secret, "name of RPKI CA key "+label)[:16])
}

func expandSecret(secret []byte, purpose string) []byte {
	expanded, _ := hkdf.Expand(sha256.New, secret, purpose, sha256.Size) // It fails only for another length.
	return expanded
}
