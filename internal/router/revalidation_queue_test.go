package router

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
)

func TestRevalidationsThatWaitForAPeerAreMerged(t *testing.T) {
	var queue revalidationQueue
	first, second := []model.KeyID{{ASN: 1}}, []model.KeyID{{ASN: 2}}
	queue.addRevalidation(&revalidation{added: first, migrations: []<-chan struct{}{nil}})
	queue.addRevalidation(&revalidation{added: second, removed: first})
	queue.addRevalidation(&revalidation{migrations: []<-chan struct{}{nil}})

	merged := queue.takeRevalidation()
	assert.Equal(t, []model.KeyID{first[0], second[0]}, merged.added)
	assert.Equal(t, first, merged.removed)
	assert.Len(t, merged.migrations, 2)
	assert.Nil(t, queue.takeRevalidation())
}
