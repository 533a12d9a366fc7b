package cache

import (
	"crypto/rsa"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func createRevocation(signer *rsa.PrivateKey, ski model.SKI) ledger.Notices {
	signature := testutil.Must(ledger.SignKeyRevocation(signer, ski))
	return ledger.Notices{Revoked: []ledger.KeyRevocation{{KeyID: model.KeyID{ASN: 1, SKI: ski}, Signature: signature}}}
}

func TestKeyThatTheFederationRevokedLeavesAndNeverReturns(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.startCache(true)
		f.setNotices(createRevocation(f.anchor.Key, f.keys[0]))
		f.expectKeysAfter(time.Second, f.keys[1])
		f.setNotices(ledger.Notices{})
		nextKey := f.members[0].addRouterKey()
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(time.Second, nextKey, f.keys[1])
		f.expectAlarms()
	})
}

func TestRevocationWithoutTheAnchorsSignatureIsIgnored(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.setNotices(createRevocation(f.members[1].Key, f.keys[0]))
		f.startCache(true)
		f.expectKeysAfter(time.Second, f.keys[:]...)
		f.expectAlarms(alarmRevocationUnverified)
	})
}

func TestKeyIsRetiredFromTheViewThatLacksItUntilAnEmergency(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		id := model.KeyID{ASN: 1, SKI: f.keys[0]}
		revokedAt := time.Now()
		f.setNotices(ledger.Notices{Retired: []ledger.RetiredKey{{KeyID: id, WithdrawnAt: revokedAt}}})
		f.startCache(true)
		assert.Empty(t, f.expectKeysAfter(time.Second, f.keys[:]...).RetiredKeys)
		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		assert.Equal(t, []rtr.RetiredKey{{KeyID: id, RevokedAt: revokedAt}}, f.expectKeysAfter(time.Second, f.keys[1]).RetiredKeys)
		f.setNotices(ledger.Notices{})
		assert.Empty(t, f.expectKeysAfter(time.Second, f.keys[1]).RetiredKeys)
	})
}

func TestWithheldKeyIsOmittedUnderItsASNWhileItIsListed(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.setNotices(ledger.Notices{Withheld: []model.KeyID{{ASN: 1, SKI: f.keys[0]}, {ASN: 1, SKI: f.keys[1]}}})
		f.startCache(true)
		f.expectKeysAfter(time.Second, f.keys[1])
		f.setNotices(ledger.Notices{})
		f.expectKeysAfter(time.Second, f.keys[:]...)
	})
}
