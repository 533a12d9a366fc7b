package anchor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func TestRestoredLocatorIsUpdatedAlthoughTheSuccessionsAreStored(t *testing.T) {
	t.Parallel()
	a := newOfflineDaemon(t)
	directory := a.getAuthorityDirectory()
	first := testutil.Must(CreateTrustAnchor(directory, []string{"https://rpki.example.net"}))
	a.directory, a.keys = first.directory, first.keys
	require.NoError(t, testutil.Must(identity.NewRoot()).Save(directory))
	issuer := testutil.Must(ca.LoadIssuer(a.Settings.KeyFile.String(), filepath.Join(directory, ca.CertificateFileName), 0))
	template := issuer.Certificate.GetCATemplate()
	template.KeyLabel = rpki.NewKeyLabel(issuer.Certificate)
	key := testutil.Must(ca.DeriveKey(a.Settings.KeyFile.String(), template.KeyLabel, nil))
	succession := testutil.Must(issuer.IssueSuccession(key, template))
	path := filepath.Join(directory, ca.TALFileName)
	backup := testutil.Must(os.ReadFile(path))
	for range 2 {
		require.NoError(t, os.WriteFile(path, backup, 0o600))
		require.NoError(t, a.storeSuccessions([]api.Succession{api.Succession(succession)}))
		_, err := testutil.Must(ca.LoadPEMFile(path, rpki.ParseTAL)).ParseTrustAnchor(succession.Next)
		require.NoError(t, err)
		require.Len(t, testutil.Must(LoadSuccessions(string(a.directory))), 1)
	}
}
