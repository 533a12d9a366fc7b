package ca

import (
	"crypto"
	"crypto/hkdf"
	"crypto/sha256"
	"path/filepath"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// GetLogSigner returns the key that signs the commits of a member's log. It is the issuing key, which a rollover replaces before it asks
// the trust anchor to end the old one. That ends in the ledger at once, and may stay published for long.
func (n *Node) GetLogSigner() crypto.Signer { return n.GetIssuer().Key }

// IsOwnKey reports whether ski names the key in key_file, or a certified key that this host can derive.
func (n *Node) IsOwnKey(ski model.SKI) bool {
	keys := n.keys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	isDerivable := func(certificate *rpki.Certificate) bool {
		if certificate.SKI != ski {
			return false
		}
		_, err := keys.getIssuer(certificate)
		return err == nil
	}
	return ski == keys.stored.Certificate.SKI || slices.ContainsFunc(keys.state.certified, isDerivable)
}

// LoadLogSecret returns the secret with which the hosts of a CA authenticate their commits, or nil without a readable TLS authority
// beside keyFile. Such a host cannot replace its key either.
func LoadLogSecret(keyFile string) []byte {
	authority, err := identity.LoadAuthority(filepath.Dir(keyFile))
	if err != nil {
		return nil
	}
	secrets, err := authority.ListDerivationSecrets()
	if err != nil {
		return nil
	}
	secret, _ := hkdf.Expand(sha256.New, secrets[0], "authority log", sha256.Size) // It fails only for another length.
	return secret
}
