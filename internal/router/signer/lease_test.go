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
	require.NoError(t, signer.ActivateKey(createLease(5), generateKey(t), testTime))
	require.NoError(t, signer.ActivateKey(recovered, generateKey(t), testTime))
	for _, signer := range []*Signer{signer, openSigner(t, directory)} {
		assert.ErrorIs(t, signer.ActivateKey(createLease(6), generateKey(t), testTime), ErrSuperseded)
		assert.ErrorIs(t, signer.StopKeys(createLease(6), nil), ErrSuperseded)
	}
}

func TestLeasesOfDifferentMembersHaveNoOrder(t *testing.T) {
	directory := t.TempDir()
	deliverKey := func(asn uint32, counter uint64) error {
		lease := createLease(counter)
		lease.ASN = asn
		return openSigner(t, directory).ActivateKey(lease, generateKey(t), testTime)
	}
	require.NoError(t, deliverKey(64500, 5))
	require.NoError(t, deliverKey(64501, 2))
	require.ErrorIs(t, deliverKey(64501, 1), ErrSuperseded)
}
