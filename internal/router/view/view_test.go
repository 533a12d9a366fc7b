package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/keytable"
)

func TestChangedKeysAreThoseWithOtherPublicKeys(t *testing.T) {
	createKey := func(asn uint32, point byte, expirySeconds int64) Key {
		return Key{KeyID: model.KeyID{ASN: asn}, PublicKey: [65]byte{point}, ExpiresAt: time.Unix(expirySeconds, 0)}
	}
	previous := &View{Keys: keytable.New(createKey(1, 1, 10), createKey(2, 1, 10), createKey(3, 1, 10), createKey(4, 1, 10))}
	next := &View{Keys: keytable.New(createKey(1, 1, 20), createKey(2, 2, 10), createKey(4, 1, 10), createKey(4, 2, 10),
		createKey(5, 1, 10))}

	assert.Equal(t, []model.KeyID{{ASN: 2}, {ASN: 3}, {ASN: 4}, {ASN: 5}}, next.ListChangedKeys(previous))
	assert.Equal(t, []model.KeyID{{ASN: 1}, {ASN: 2}, {ASN: 4}, {ASN: 5}}, next.ListChangedKeys(nil))
	assert.Empty(t, next.ListChangedKeys(next))
}
