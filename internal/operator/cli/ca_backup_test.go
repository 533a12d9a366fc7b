package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestRestoreNamesUnusableCredentials(t *testing.T) {
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS("../enrolment/testdata/v0.1.0/member")))
	otherRoot := testutil.Must(identity.NewRoot()).RootPEM()
	for _, name := range []string{"tls-ca.pem", "trust.pem"} {
		require.NoError(t, os.WriteFile(filepath.Join(backup, name), otherRoot, 0o600))
	}
	stdout, _, _ := executeCommand(t, []string{"ca", "restore", backup, "--config", filepath.Join(t.TempDir(), "ca.toml")})
	require.Regexp(t, "Correct this before starting it: .*x509", stdout)
}

func TestRestoreOfABackupWithoutCredentialsNamesTheNextStep(t *testing.T) {
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS("../enrolment/testdata/v0.1.0/member")))
	for _, name := range []string{"tls-ca.pem", "tls-cert.pem", "tls-key.pem"} {
		require.NoError(t, os.Remove(filepath.Join(backup, name)))
	}
	stdout, _, _ := executeCommand(t, []string{"ca", "restore", backup, "--config", filepath.Join(t.TempDir(), "ca.toml")})
	require.Contains(t, stdout, "issue them with 'pathseal tls issue'")
	require.NotContains(t, stdout, "Correct this")
}
