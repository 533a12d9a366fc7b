package enrolment

import (
	"context"
	"errors"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
)

// KeyLocations has the URI of the store of each key, or "" for a file.
type KeyLocations struct {
	CAKey   string `json:"ca_key"`
	TLSKey  string `json:"tls_key"`
	NewKeys string `json:"new_keys"`
}

// SetKeyStore makes later replacements of the CA's key and of the TLS root use the store at uri, once that has made a trial signature.
// It refuses to replace another store, in which a standby or a restored CA may still have to find a key.
func SetKeyStore(ctx context.Context, directory, uri string) error {
	return tlsauthority.Update(ctx, directory, func(authority *identity.Authority) error {
		if current := authority.GetKeyStore(); current != "" && current != uri {
			return config.InputErrorf("%s already has the key store %s, which cannot be changed", directory, current)
		}
		trial, err := keystore.CreateKey(uri, "trial", keystore.P256)
		if err != nil {
			return err
		}
		authority.SetKeyStore(uri)
		return keystore.ProbeKey(trial)
	})
}

// CheckKeys makes a signature with each key of directory that is in a store.
func CheckKeys(directory string) (KeyLocations, error) {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return KeyLocations{}, err
	}
	key, err := ca.LoadKey(filepath.Join(directory, ca.KeyFileName))
	if err != nil {
		return KeyLocations{}, err
	}
	locations := KeyLocations{CAKey: keystore.GetStoreURI(key), TLSKey: authority.GetKeyLocation(), NewKeys: authority.GetKeyStore()}
	return locations, errors.Join(keystore.ProbeKey(key), authority.ProbeKey())
}
