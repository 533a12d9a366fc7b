package router

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
)

func TestRevalidationsThatWaitForAPeerAreMerged(t *testing.T) {
	var queue revalidationQueue
	first, second := []model.KeyID{{ASN: 1}}, []model.KeyID{{ASN: 2}}
	queue.addRevalidation(&revalidation{added: first, hasOriginChanged: func(netip.Prefix) bool { return true }})
	queue.addRevalidation(&revalidation{added: second, removed: first})
	queue.addRevalidation(&revalidation{hasOriginChanged: func(netip.Prefix) bool { return false }})

	merged := queue.takeRevalidation()
	assert.Equal(t, []model.KeyID{first[0], second[0]}, merged.added)
	assert.Equal(t, first, merged.removed)
	assert.True(t, merged.hasOriginChanged(netip.Prefix{}))
	assert.Nil(t, queue.takeRevalidation())
}
