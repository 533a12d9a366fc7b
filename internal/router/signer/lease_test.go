package signer

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

// A repository recovery starts a new epoch, whose counters can be lower.
func TestLeasesAreOrderedByEpochBeforeCounter(t *testing.T) {
	directory := t.TempDir()
	signer := openSigner(t, directory)
	recovered := api.Lease{LeaseID: api.LeaseID{Epoch: 2, Counter: 1}}
	require.NoError(t, signer.ActivateKey(createActivation(5), generateKey(t), testTime))
	require.NoError(t, signer.ActivateKey(api.KeyActivation{Lease: recovered}, generateKey(t), testTime))
	for _, signer := range []*Signer{signer, openSigner(t, directory)} {
		assert.ErrorIs(t, signer.ActivateKey(createActivation(6), generateKey(t), testTime), ErrSuperseded)
		assert.ErrorIs(t, signer.StopKeys(createLease(6), nil), ErrSuperseded)
	}
}

func TestLeasesOfDifferentMembersHaveNoOrder(t *testing.T) {
	directory := t.TempDir()
	deliverKey := func(asn uint32, counter uint64) error {
		lease := createLease(counter)
		lease.ASN = asn
		return openSigner(t, directory).ActivateKey(api.KeyActivation{Lease: lease}, generateKey(t), testTime)
	}
	require.NoError(t, deliverKey(64500, 5))
	require.NoError(t, deliverKey(64501, 2))
	require.ErrorIs(t, deliverKey(64501, 1), ErrSuperseded)
}

func createActivation(counter uint64) api.KeyActivation {
	return api.KeyActivation{Lease: createLease(counter)}
}

func TestDelayedDeliveryDoesNotReplaceALaterKey(t *testing.T) {
	directory := t.TempDir()
	signer, laterKey := openSigner(t, directory), generateKey(t)
	activation := createActivation(1)
	activation.Predecessor = &api.KeyPredecessor{}
	for range 2 { // The CA repeats a request whose response it has lost.
		require.NoError(t, signer.ActivateKey(activation, laterKey, testTime))
	}
	for _, signer := range []*Signer{signer, openSigner(t, directory)} {
		require.ErrorIs(t, signer.ActivateKey(activation, generateKey(t), testTime), ErrSuperseded)
		require.Equal(t, laterKey.SKI, signer.GetStatus().DeliveredSKI)
	}
	activation.Predecessor.SKI = laterKey.SKI
	require.NoError(t, signer.ActivateKey(activation, generateKey(t), testTime))
}
