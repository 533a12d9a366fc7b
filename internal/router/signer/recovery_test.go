package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/keytable"
)

func TestKeyThatOnlyARunningCacheRetainsAfterARecoveryDoesNotSign(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	key := generateKey(t)
	require.NoError(t, signer.ActivateKey(createActivation(1), key, testTime))
	selectKey := func(epoch uint64, degradedASNs ...uint32) *Key {
		return signer.SelectKey(&view.View{
			Attested: true, Position: model.Position{Epoch: epoch}, DegradedASNs: degradedASNs,
			Keys: keytable.New(view.Key{KeyID: model.KeyID{ASN: testASN, SKI: key.SKI}, PublicKey: key.Point}),
		}, view.Instant{Wall: testTime}).Key
	}
	require.Same(t, key, selectKey(1))
	require.Same(t, key, selectKey(1, testASN))
	require.Nil(t, selectKey(2, testASN))
	require.Same(t, key, selectKey(2, testASN+1))
}
