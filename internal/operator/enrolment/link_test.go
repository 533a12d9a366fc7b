package enrolment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestCommandRemovesTheCopyThatACrashLeftBesideALinkedAuthority(t *testing.T) {
	directory, target := t.TempDir(), filepath.Join(t.TempDir(), "secret.json")
	require.NoError(t, CreateFederation(directory, []string{"rpki.example.net"}, ""))
	link := filepath.Join(directory, identity.AuthorityFileName)
	require.NoError(t, os.Rename(link, target))
	require.NoError(t, os.Symlink(target, link))
	copyPath := filepath.Join(filepath.Dir(target), ".secret.json.tmp1")
	require.NoError(t, os.WriteFile(copyPath, nil, 0o600))
	require.NoError(t, tlsauthority.Update(t.Context(), directory, func(*identity.Authority) error { return nil }))
	require.NoFileExists(t, copyPath)
}
