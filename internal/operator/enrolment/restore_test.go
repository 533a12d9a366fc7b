package enrolment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestBackupFailsWithoutTheTLSAuthority(t *testing.T) {
	enrolMember(t)
	require.NoError(t, os.Remove("member/"+identity.AuthorityFileName))
	require.ErrorContains(t, BackUpCA("member/ca.toml", "backup"), identity.AuthorityFileName)
	require.NoDirExists(t, "backup")
}

func TestBackupWithoutMembersRestoresTheMembersDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, CreateFederation("federation", []string{"127.0.0.1:8443"}, ""))
	text := strings.Replace(caConfigText, "asn = 64500", "trust_anchor = true\nmembers_directory = 'members'", 1)
	require.NoError(t, os.WriteFile("federation/ca.toml", []byte(text), 0o600))
	require.NoError(t, BackUpCA("federation/ca.toml", "backup"))
	require.NoError(t, RestoreCA("restored/ca.toml", "backup"))
	require.NoError(t, getError(testutil.Must(OpenFederation(t.Context(), "restored")).ListMembers(t.Context())))
}

func TestRefusedRestoreChangesNoFile(t *testing.T) {
	foreignBackup := testutil.Must(filepath.Abs("testdata/v0.1.0/anchor"))
	enrolMember(t)
	expected := readTree(t, "member")
	for _, configPath := range []string{"member/ca.toml", "member/missing.toml"} {
		require.Error(t, RestoreCA(configPath, foreignBackup))
		require.Equal(t, expected, readTree(t, "member"), configPath)
	}
}
