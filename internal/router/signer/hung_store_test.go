package signer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

// runDuringNextWrite fails the test if work waits for the write.
func runDuringNextWrite(t *testing.T, signer *Signer, work func()) {
	signer.writeStore = func(path string, state storedState) error {
		signer.writeStore = writeStore
		finished := make(chan struct{})
		go func() {
			work()
			close(finished)
		}()
		select {
		case <-finished:
		case <-time.After(10 * time.Second):
			t.Error("the call waits for the write of the key store")
		}
		return writeStore(path, state)
	}
}

func TestStopDuringTheWriteOfADeliveryTakesEffectAndIsKept(t *testing.T) {
	for name, test := range map[string]struct {
		leaseCounter  uint64
		stopsNewKey   bool
		expectedError error
	}{
		"previous key":  {1, false, nil},
		"delivered key": {1, true, ErrSuperseded},
		"newer lease":   {2, false, ErrSuperseded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, oldKey, newKey := t.TempDir(), generateKey(t), generateKey(t)
			signer := openSigner(t, directory)
			require.NoError(t, signer.ActivateKey(createActivation(1), oldKey, testTime))
			require.Same(t, oldKey, selectAfter(signer, 0, oldKey).Key)
			stopped := []model.SKI{oldKey.SKI}
			if test.stopsNewKey {
				stopped = append(stopped, newKey.SKI)
			}
			runDuringNextWrite(t, signer, func() {
				assert.NoError(t, signer.StopKeys(createLease(test.leaseCounter), stopped))
				signer.RecordSuspectedKeys(stopped)
				assert.Nil(t, selectAfter(signer, 0, oldKey, newKey).Key)
			})
			require.ErrorIs(t, signer.ActivateKey(createActivation(1), newKey, testTime), test.expectedError)
			require.NoError(t, signer.SaveChanges())
			for _, signer := range []*Signer{signer, openSigner(t, directory)} {
				assert.False(t, signer.HoldsKey(oldKey.SKI))
				assert.Equal(t, test.expectedError == nil, signer.HoldsKey(newKey.SKI))
				status := signer.GetStatus()
				assert.Equal(t, stopped, status.StoppedSKIs)
				assert.Equal(t, stopped, status.SuspectedSKIs)
				assert.Equal(t, test.leaseCounter, status.Lease.Counter)
			}
		})
	}
}

func TestActivationTimeFollowsASlowWrite(t *testing.T) {
	directory, key := t.TempDir(), generateKey(t)
	signer := openSigner(t, directory)
	require.NoError(t, signer.ActivateKey(createActivation(1), key, testTime))
	selectAfter(signer, time.Minute, key)
	require.NoError(t, signer.SaveChanges())
	for _, signer := range []*Signer{signer, openSigner(t, directory)} {
		require.NoError(t, signer.ActivateKey(createActivation(2), key, testTime.Add(time.Hour)))
		selectAfter(signer, 2*time.Hour, key)
		assert.Equal(t, testTime.Add(time.Minute), signer.GetStatus().ActivatedAt)
	}
}

func TestActivationTimeFollowsACrashBeforeTheSwitchIsSaved(t *testing.T) {
	directory, previousKey, key := t.TempDir(), generateKey(t), generateKey(t)
	signer := openSigner(t, directory)
	require.NoError(t, signer.ActivateKey(createActivation(1), previousKey, testTime))
	selectAfter(signer, 0, previousKey)
	require.NoError(t, signer.ActivateKey(createActivation(1), key, testTime))
	restarted := openSigner(t, directory)
	selectAfter(restarted, time.Minute, key)
	assert.Equal(t, testTime.Add(time.Minute), restarted.GetStatus().ActivatedAt)
}
