package rib

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/packed"
)

func drawAttestations(count int) []packed.Attestation {
	random := rand.NewChaCha8([32]byte{1})
	attestations := make([]packed.Attestation, count)
	for index := range attestations {
		attestations[index].Members = packed.Bitmap{0b11}
		_, _ = random.Read(attestations[index].Signature[:])
	}
	return attestations
}

func internAll(store *attestationStore, attestations []packed.Attestation) (offsets []uint32) {
	for index := range attestations {
		offsets = append(offsets, store.intern(&attestations[index]))
	}
	return offsets
}

func TestRepeatedAttestationsAreSharedWhileTheCacheGrows(t *testing.T) {
	_, tx, _ := newTestTable(t)
	attestations := drawAttestations(40_000)
	internAll(&tx.attestations, attestations)
	internAll(&tx.attestations, attestations[:4000])
	assert.Less(t, tx.attestations.count-len(attestations), 300, "second copies of the 4,000 oldest attestations")
}

func TestReleasedAttestationIsNotShared(t *testing.T) {
	// A kept attestation keeps the page. Otherwise the page starts again, with the same or another block size.
	for _, keptCount := range []int{0, 1} {
		for _, members := range []packed.Bitmap{{0b1}, {0b11}} {
			_, tx, _ := newTestTable(t)
			store := &tx.attestations
			attestations := drawAttestations(100)
			store.releaseAll(internAll(store, attestations)[keptCount:])
			store.add(&packed.Attestation{Members: members})
			offsets := internAll(store, attestations[50:])
			internAll(store, attestations[:50])
			require.Equal(t, 1+len(attestations), store.count)
			for number, offset := range offsets {
				require.Equal(t, attestations[50+number], store.load(offset))
				require.EqualValues(t, 1, store.getStored(offset).referenceCount)
			}
		}
	}
}

// A peer chooses the octets of signatures, so a page's earlier content can look like a stored attestation.
func TestOnlyOffsetsOfStoredAttestationsAreLive(t *testing.T) {
	_, tx, _ := newTestTable(t)
	store := &tx.attestations
	singles := drawAttestations(100)
	for index := range singles {
		singles[index].Members = packed.Bitmap{1}
	}
	listLive := func() (offsets []uint32) {
		for offset := range uint32(3 * pageWords) {
			if store.isLive(offset, attestationWords) || store.isLive(offset, leafWords) {
				offsets = append(offsets, offset)
			}
		}
		return offsets
	}
	offsets := internAll(store, singles)
	require.Empty(t, listLive())
	store.releaseAll(offsets)
	offsets = internAll(store, drawAttestations(10))
	store.releaseAll(offsets[:3])
	require.Equal(t, offsets[3:], listLive())
}
