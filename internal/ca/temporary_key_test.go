package ca_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
)

func TestStartRemovesTemporaryCopyOfKeyFile(t *testing.T) {
	var path string
	startFixture(t, 1, func(settings *ca.Config) {
		path = filepath.Join(filepath.Dir(settings.KeyFile.String()), "."+ca.KeyFileName+".tmp123")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	})
	require.NoFileExists(t, path)
}
