package signer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
)

const (
	testASN   = 64500
	testCycle = model.Cycle(10 * time.Minute)
)

var testTime = time.Unix(1_800_000_000, 0).UTC()

func generateKey(t *testing.T) *Key {
	generated, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.MarshalPKCS8PrivateKey(generated)
	require.NoError(t, err)
	key, err := ParseKey(der)
	require.NoError(t, err)
	return key
}

func openSigner(t *testing.T, directory string) *Signer {
	signer, err := Open(directory, testASN, testCycle)
	require.NoError(t, err)
	return signer
}

func createLease(counter uint64) api.Lease {
	return api.Lease{LeaseID: api.LeaseID{Epoch: 1, Counter: counter}, Holder: "standby"}
}

// selectAfter selects a key at elapsed after the start, in a view that holds keys.
func selectAfter(signer *Signer, elapsed time.Duration, keys ...*Key) Selection {
	current := &view.View{Attested: true}
	for _, key := range keys {
		current.Keys = current.Keys.SetItems([]view.Key{{KeyID: model.KeyID{ASN: testASN, SKI: key.SKI}, PublicKey: key.Point}})
	}
	return signer.SelectKey(current, view.Instant{Boot: elapsed, Wall: testTime.Add(elapsed)})
}

func TestRouterThatCannotGetItsNewKeyLeavesTheOldOne(t *testing.T) {
	directory := t.TempDir()
	oldKey := generateKey(t)
	newKey := generateKey(t)
	signer := openSigner(t, directory)
	timeout := testCycle.RefreshTimeout()
	require.NoError(t, signer.ActivateKey(createActivation(1), oldKey, testTime))
	require.Same(t, oldKey, selectAfter(signer, 0, oldKey).Key)
	require.NoError(t, signer.ActivateKey(createActivation(1), newKey, testTime))
	assert.Equal(t, Selection{oldKey, true, timeout}, selectAfter(signer, 0, oldKey))
	assert.False(t, signer.GetStatus().AwaitingView)

	assert.Equal(t, Selection{NeedsRefresh: true}, selectAfter(signer, timeout, oldKey))
	assert.True(t, signer.GetStatus().AwaitingView)
	require.NoError(t, signer.SaveChanges())
	assert.False(t, openSigner(t, directory).HoldsKey(oldKey.SKI))
	assert.Equal(t, Selection{Key: newKey}, selectAfter(signer, time.Hour, oldKey, newKey))
}

func TestOlderLeaseAndStoppedKeysAreRefusedAfterRestart(t *testing.T) {
	directory := t.TempDir()
	key := generateKey(t)
	undelivered := generateKey(t)
	later := generateKey(t)
	signer := openSigner(t, directory)
	require.NoError(t, signer.ActivateKey(api.KeyActivation{}, key, testTime))
	require.Same(t, key, selectAfter(signer, 0, key).Key)
	require.NoError(t, signer.StopKeys(createLease(2), []model.SKI{key.SKI, undelivered.SKI}))
	require.NoError(t, signer.SaveChanges())
	for _, signer := range []*Signer{signer, openSigner(t, directory)} {
		assert.Nil(t, selectAfter(signer, 0, key).Key)
		assert.Equal(t, testTime, signer.GetStatus().ActivatedAt)
		assert.ErrorIs(t, signer.ActivateKey(createActivation(2), key, testTime), ErrSuperseded)
		assert.ErrorIs(t, signer.ActivateKey(createActivation(2), undelivered, testTime), ErrSuperseded)
		assert.ErrorContains(t, signer.ActivateKey(createActivation(1), later, testTime), `lease 1.2 of "standby"`)
		assert.ErrorIs(t, signer.StopKeys(api.Lease{}, nil), ErrSuperseded)
	}
	assert.NoError(t, signer.ActivateKey(createActivation(2), later, testTime))
}

func TestFailedWriteBlocksActivationButNotStop(t *testing.T) {
	directory := t.TempDir()
	key := generateKey(t)
	next := generateKey(t)
	signer := openSigner(t, directory)
	require.NoError(t, signer.ActivateKey(createActivation(1), key, testTime))
	path := signer.path
	signer.path = filepath.Join(path, "below-a-file")
	require.Error(t, signer.ActivateKey(createActivation(1), next, testTime))
	assert.Same(t, key, selectAfter(signer, 0, key, next).Key)
	require.NoError(t, signer.StopKeys(createLease(1), []model.SKI{key.SKI}))
	require.Error(t, signer.SaveChanges())
	assert.Nil(t, selectAfter(signer, 0, key, next).Key)
	signer.path = path
	require.NoError(t, signer.SaveChanges())
	assert.False(t, openSigner(t, directory).HoldsKey(key.SKI))
}

func TestConfiguredKeyWaitsForTheViewWithoutDeadline(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	oldKey := generateKey(t)
	newKey := generateKey(t)
	signer.SetConfiguredKey(oldKey)
	selectAfter(signer, 0, oldKey)
	signer.SetConfiguredKey(newKey)
	selectAfter(signer, 0, oldKey)
	assert.Same(t, oldKey, selectAfter(signer, time.Hour, oldKey).Key)
	assert.Same(t, newKey, selectAfter(signer, time.Hour, oldKey, newKey).Key)
}

func TestVersion1StoreKeepsKeyHistoryAndAge(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	require.NoError(t, os.Chtimes(filepath.Join(directory, StoreFileName), testTime, testTime))
	signer := openSigner(t, directory)
	require.NoError(t, signer.StopKeys(createLease(1), nil))
	require.NoError(t, signer.SaveChanges())
	migrated := openSigner(t, directory)
	status := migrated.GetStatus()
	assert.Len(t, status.History, 2)
	assert.True(t, migrated.HoldsKey(status.DeliveredSKI))
	assert.True(t, status.ActivatedAt.Equal(testTime))
}

func FuzzKeyStore(f *testing.F) {
	seed, err := os.ReadFile(filepath.Join("testdata/version1", StoreFileName))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		state, _ := decodeStore(data, testTime)
		for _, key := range state.keys {
			require.False(t, key.SKI.IsZero())
		}
	})
}
