package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestSuspectedKeySurvivesARestartAndStaysUsable(t *testing.T) {
	directory := t.TempDir()
	signer := openSigner(t, directory)
	key := generateKey(t)
	require.NoError(t, signer.ActivateKey(createActivation(1), key, testTime))
	signer.RecordSuspectedKeys([]model.SKI{key.SKI, key.SKI})
	require.NoError(t, signer.SaveChanges())

	restarted := openSigner(t, directory)
	require.Equal(t, []model.SKI{key.SKI}, restarted.GetStatus().SuspectedSKIs)
	require.True(t, restarted.HoldsKey(key.SKI))
}
