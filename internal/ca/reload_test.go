package ca_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

func renameSettingFile(t *testing.T, setting *config.Path) {
	require.NoError(t, os.Rename(setting.String(), setting.String()+".moved"))
	*setting += ".moved"
}

func TestReloadRefusesAnotherKeyFile(t *testing.T) {
	f := startFixture(t, 1, nil)
	renameSettingFile(t, &f.memberSettings.KeyFile)
	require.ErrorContains(t, f.reloadMember(), "changing key_file requires a restart")
}

func TestCARolloverWritesTheReloadedCertificateFile(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	renameSettingFile(t, &f.memberSettings.CertificateFile)
	require.NoError(t, f.reloadMember())
	readKeyFile := func() []byte { return testutil.Must(os.ReadFile(f.memberSettings.KeyFile.String())) }
	oldKey := readKeyFile()
	require.NoError(t, f.postRequest(api.PathCARollover, api.CARolloverRequest{StagingSeconds: new(0.0)}, nil))
	f.waitUntil("key_file is replaced", func() bool { return !bytes.Equal(oldKey, readKeyFile()) })
	require.NoError(t, ca.CheckConfig(f.member.configPath))
}
