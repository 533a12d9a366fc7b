package anchor

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func TestOwnKeysAreTheStoredOneAndItsSuccessors(t *testing.T) {
	directory := t.TempDir()
	keyFile := filepath.Join(directory, ca.KeyFileName)
	issuers := []*rpki.Issuer{testutil.Must(CreateTrustAnchor(directory, []string{"https://rpki.example.net"})).keys.stored}
	require.NoError(t, testutil.Must(identity.NewRoot()).Save(directory))
	var successions []api.Succession
	for index := range 2 {
		template := issuers[index].Certificate.GetCATemplate()
		template.KeyLabel = rpki.DeriveKeyLabel(issuers[index].Certificate)
		key := testutil.Must(ca.DeriveKey(keyFile, template.KeyLabel, nil))
		succession := testutil.Must(issuers[index].IssueSuccession(key, template))
		successions = append(successions, api.Succession(succession))
		issuers = append(issuers, ca.NewIssuer(key, testutil.Must(succession.Verify()).Next))
	}
	for storedIndex, stored := range issuers {
		keys := newAnchorKeys(keyFile, stored)
		for index, issuer := range issuers {
			require.Equal(t, index >= storedIndex, keys.isOwnKey(issuer.Certificate.SKI, successions), "stored %d, signer %d", storedIndex, index)
		}
	}
	require.False(t, newAnchorKeys(keyFile, issuers[2]).isOwnKey(issuers[1].Certificate.SKI, successions[:1]), "truncated successions")
}
