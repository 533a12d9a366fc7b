package hosting

import (
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestDirectoryCheckDetectsAnInvertedBitInTheTLSAuthority(t *testing.T) {
	authority := testutil.Must(testutil.Must(identity.NewRoot()).CreateMember(64500))
	require.NoError(t, authority.CheckIntegrity())
	// Counted from the end, the offsets are within the private scalar and the signature.
	for field, offset := range map[string]int{"key": 80, "certificate": 1} {
		directory := t.TempDir()
		require.NoError(t, authority.Save(directory))
		path := filepath.Join(directory, identity.AuthorityFileName)
		var file map[string]any
		require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &file))
		block, _ := pem.Decode([]byte(file[field].(string)))
		block.Bytes[len(block.Bytes)-offset] ^= 1
		file[field] = string(pem.EncodeToMemory(block))
		require.NoError(t, os.WriteFile(path, testutil.Must(json.Marshal(file)), 0o600))
		require.ErrorContains(t, checkDirectory(directory, 64500), identity.AuthorityFileName, field)
	}
}
