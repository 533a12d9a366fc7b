package router

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	keyStoreFileName = "signing-keys.json"
	keyStoreVersion  = 1
	maxKeyHistory    = 64
)

type signingKey struct {
	ski        model.SKI
	point      [65]byte
	privateKey *p256.PrivateKey
	der        []byte
}

func parseSigningKey(der []byte) (*signingKey, error) {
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
	return &signingKey{ski, [65]byte(point), privateKey, der}, err
}

func loadSigningKeyFile(path string) (*signingKey, error) {
	text, err := config.ReadText(path, identity.MaxPEMBytes)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != "PRIVATE KEY" {
		return nil, config.NewFileError(path, errors.New(`expected a PEM block "PRIVATE KEY" (PKCS #8); "openssl pkey" converts other forms`))
	}
	key, err := parseSigningKey(block.Bytes)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return key, nil
}

type keyStoreFile struct {
	Version     int         `json:"version"`
	PrivateKeys [][]byte    `json:"private_keys"`
	History     []model.SKI `json:"history"`
}

// keyStore keeps the keys that a CA has delivered. Its mutex is taken before the router's.
type keyStore struct {
	mutex sync.Mutex
	path  string
	// keys holds the latest delivered key, and then the one that was in use at the delivery.
	keys    []*signingKey
	history []model.SKI
}

func openKeyStore(dataDirectory string) (*keyStore, error) {
	store := &keyStore{path: filepath.Join(dataDirectory, keyStoreFileName)}
	data, err := os.ReadFile(store.path)
	if errors.Is(err, fs.ErrNotExist) {
		return store, nil
	}
	if err == nil {
		err = store.decode(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; if the file is damaged, remove it and the CA delivers a new key", store.path, err)
	}
	return store, nil
}

// ReadStoredKey returns the key most recently delivered to the router that uses dataDirectory.
func ReadStoredKey(dataDirectory string) (model.SKI, *p256.PrivateKey, error) {
	store, err := openKeyStore(dataDirectory)
	if err != nil {
		return model.SKI{}, nil, err
	}
	if len(store.keys) == 0 {
		return model.SKI{}, nil, fmt.Errorf("%s holds no signing key", dataDirectory)
	}
	return store.keys[0].ski, store.keys[0].privateKey, nil
}

func (s *keyStore) decode(data []byte) error {
	var file keyStoreFile
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	if file.Version != keyStoreVersion {
		return fmt.Errorf("format version is %d, expected %d", file.Version, keyStoreVersion)
	}
	for _, der := range file.PrivateKeys {
		key, err := parseSigningKey(der)
		if err != nil {
			return err
		}
		s.keys = append(s.keys, key)
	}
	s.history = file.History
	return nil
}

// save makes a delivery durable. It refuses a key that has been superseded, which a delayed
// request or a CA restored from a backup could deliver again.
func (s *keyStore) save(delivered, inUse *signingKey) error {
	if len(s.keys) > 0 && s.keys[0].ski == delivered.ski {
		return nil
	}
	if slices.Contains(s.history, delivered.ski) {
		return httpapi.Errorf(http.StatusConflict, "key %s has been superseded on this router", delivered.ski)
	}
	keys := []*signingKey{delivered}
	if inUse != nil {
		keys = append(keys, inUse)
	}
	return s.write(keys, append(slices.Clone(s.history[max(len(s.history)+1-maxKeyHistory, 0):]), delivered.ski))
}

// discardSuperseded erases the previous private key once the delivered one is in use.
func (s *keyStore) discardSuperseded(inUse model.SKI) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.keys) < 2 || s.keys[0].ski != inUse {
		return nil
	}
	return s.write([]*signingKey{s.keys[0]}, s.history)
}

func (s *keyStore) write(keys []*signingKey, history []model.SKI) error {
	file := keyStoreFile{Version: keyStoreVersion, History: history}
	for _, key := range keys {
		file.PrivateKeys = append(file.PrivateKeys, key.der)
	}
	data, err := json.Marshal(file)
	if err == nil {
		err = durable.WriteFile(s.path, data, 0o600)
	}
	if err == nil {
		s.keys, s.history = keys, history
	}
	return err
}
