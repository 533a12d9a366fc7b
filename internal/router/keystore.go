package router

import (
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/signer"
)

// ReadStoredKey returns the latest key of the router that uses dataDirectory.
func ReadStoredKey(dataDirectory string) (model.SKI, *p256.PrivateKey, error) {
	key, err := signer.ReadStoredKey(dataDirectory)
	if err != nil {
		return model.SKI{}, nil, err
	}
	return key.SKI, key.PrivateKey, nil
}
