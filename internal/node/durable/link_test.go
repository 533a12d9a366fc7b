package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestWriteFileKeepsASymbolicLink(t *testing.T) {
	directory := t.TempDir()
	link, target := filepath.Join(directory, "link"), filepath.Join(directory, "volume", "key")
	require.NoError(t, os.Symlink("volume/key", link))
	require.ErrorContains(t, WriteFile(link, nil, 0o600), "symbolic link", "the volume is not mounted")
	require.NoError(t, os.Mkdir(filepath.Dir(target), 0o700))
	for _, content := range []string{"created", "replaced"} {
		require.NoError(t, WriteFile(link, []byte(content), 0o600))
		require.Equal(t, "volume/key", testutil.Must(os.Readlink(link)))
		require.Equal(t, content, string(testutil.Must(os.ReadFile(target))))
	}
	if os.Geteuid() == 0 {
		require.NoError(t, os.Lchown(link, 1234, 1234))
		require.ErrorContains(t, WriteFile(link, nil, 0o600), "belongs to user 1234")
	}
	require.NoError(t, os.Symlink("loop", filepath.Join(directory, "loop")))
	require.ErrorContains(t, WriteFile(filepath.Join(directory, "loop"), nil, 0o600), "too many levels")
}
