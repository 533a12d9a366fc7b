package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestKeyWithoutARecordReturnsAndARecordLastsUntilItsCertificateExpires(t *testing.T) {
	f := newSelectorFixture(t)
	keys := createKeys(1, 2)
	f.deliverAttested(0, 1, 0, createKeys(1, 2, 3))
	f.deliverRevoked(0, 2, createKeys(3), 1)
	assert.Equal(t, Unavailable, f.view.GetWithdrawalCause(keys[1].KeyID))
	f.advanceTime(withdrawalLifetime)
	f.deliverAttested(0, 3, 0, createKeys(1, 2, 3))
	f.expectView(0, 2, 3)
	assert.Equal(t, Revoked, f.view.GetWithdrawalCause(keys[0].KeyID))
	assert.Equal(t, NotWithdrawn, f.view.GetWithdrawalCause(keys[1].KeyID))
	f.advanceTime(time.Second)
	assert.Equal(t, NotWithdrawn, f.view.GetWithdrawalCause(keys[0].KeyID))
}

func TestWithdrawalCauses(t *testing.T) {
	id := createKeys(1)[0].KeyID
	for expected, withdrawKey := range map[WithdrawalCause]func(*selectorFixture){
		Revoked:         func(f *selectorFixture) { f.deliverStandard(0, 1, createKeys(2)) },
		PossiblyRevoked: func(f *selectorFixture) { f.deliverStandard(0, 1, nil) },
		Unavailable:     func(f *selectorFixture) { f.advanceTime(f.view.ExpiresAt - f.now.Boot) },
	} {
		f := newSelectorFixture(t)
		f.deliverStandard(0, 1, createKeys(1, 2))
		withdrawKey(f)
		assert.Equal(t, expected, f.view.GetWithdrawalCause(id))
	}
}
