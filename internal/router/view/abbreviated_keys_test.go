package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

func TestAbbreviationIsRevokedOnlyByAnUnscheduledRecord(t *testing.T) {
	listRevoked := func(f *selectorFixture, asn uint32) (numbers []byte) {
		for number := range byte(5) {
			if f.view.IsAbbreviationRevoked(model.KeyID{ASN: asn, SKI: model.SKI{number}}, f.now.Wall) {
				numbers = append(numbers, number)
			}
		}
		return numbers
	}
	attested, keys := newSelectorFixture(t), createKeys(1, 4)
	keys[1].SKI[model.AbbreviatedSKILength] = 1 // It has the abbreviation of the revoked key 4.
	attested.receiveRecords(0, revocation.CauseScheduled, createKeys(3)...)
	attested.deliverRevoked(0, 1, keys, 2, 4)
	assert.Equal(t, []byte{2}, listRevoked(attested, 64500))

	standard := newMixedFixture(t)
	standard.deliverLater(firstStandardCache, 1, 4)
	assert.Empty(t, listRevoked(standard, 64500), "the keys may be newer than the cache's data")
	assert.Empty(t, listRevoked(standard, 64501), "the network may belong to another RPKI")
}

func TestStandardCachesWithdrawalRevokesAnAbbreviationOnlyAfterADelay(t *testing.T) {
	f := newMixedFixture(t)
	f.deliverLater(firstStandardCache, 1, 2)
	f.deliverLater(firstStandardCache, 2)
	id := createKeys(1)[0].KeyID
	assert.False(t, f.view.IsAbbreviationRevoked(id.Abbreviate(), f.now.Wall.Add(-time.Second)))
	assert.True(t, f.view.IsAbbreviationRevoked(id.Abbreviate(), f.now.Wall.Add(time.Second)))
}
