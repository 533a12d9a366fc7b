package anchor

import (
	"sync"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// anchorKeys recognizes the trust anchor's own keys, whichever of them a directory has stored. It is safe for concurrent use.
type anchorKeys struct {
	keyFile string
	stored  *rpki.Issuer

	mutex   sync.Mutex
	derived map[model.SKI]*rpki.Issuer
}

func newAnchorKeys(keyFile string, stored *rpki.Issuer) *anchorKeys {
	return &anchorKeys{keyFile: keyFile, stored: stored, derived: map[model.SKI]*rpki.Issuer{stored.Certificate.SKI: stored}}
}

// deriveIssuer fails unless the key of certificate is the stored one, or follows from the TLS root's secrets.
func (k *anchorKeys) deriveIssuer(certificate *rpki.Certificate) (*rpki.Issuer, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.derived[certificate.SKI] == nil {
		key, err := ca.DeriveKey(k.keyFile, certificate.GetKeyLabel(), certificate.GetCAKey())
		if err != nil {
			return nil, err
		}
		k.derived[certificate.SKI] = ca.NewIssuer(key, certificate)
	}
	return k.derived[certificate.SKI], nil
}

// findLatestIssuer returns the key that the last of successions introduces, or the stored one.
func (k *anchorKeys) findLatestIssuer(successions []api.Succession) (*rpki.Issuer, error) {
	if len(successions) == 0 {
		return k.stored, nil
	}
	next, err := rpki.ParseCertificate(successions[len(successions)-1].Next)
	if err != nil {
		return nil, err
	}
	return k.deriveIssuer(next)
}

// isOwnKey reports whether ski is the stored key, or a successor of it in successions that this host can derive.
func (k *anchorKeys) isOwnKey(ski model.SKI, successions []api.Succession) bool {
	stored := k.stored.Certificate
	if ski == stored.SKI {
		return true
	}
	isAfterStored := stored.GetKeyLabel() == ""
	for _, succession := range successions {
		next, err := rpki.ParseCertificate(succession.Next)
		if err == nil && next.SKI == ski && isAfterStored {
			_, err = k.deriveIssuer(next)
			return err == nil
		}
		isAfterStored = isAfterStored || err == nil && next.SKI == stored.SKI
	}
	return false
}
