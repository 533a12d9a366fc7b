package ca

import (
	"crypto"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// GetLogSigner returns the key that signs the commits of this CA's log.
func (n *Node) GetLogSigner() crypto.Signer {
	if issuer, err := n.GetCertifiedIssuer(); err == nil {
		return issuer.Key
	}
	return n.GetIssuer().Key // keyRing has raised an alarm.
}

// IsOwnKey reports whether ski names the enrolment's first key, or a key whose private half this host has or can derive.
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
	stored := keys.stored.Certificate
	return ski == stored.SKI || ski == stored.GetEnrolmentSKI() || keys.keys[ski] != nil ||
		slices.ContainsFunc(keys.state.certified, isDerivable)
}
