package anchor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func FuzzParseMemberRequest(f *testing.F) {
	f.Add(testutil.Must(ca.CreateMemberRequest(filepath.Join(f.TempDir(), ca.KeyFileName), 64500)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ParseMemberRequest(data, 64500); err == nil {
			require.NotNil(t, request.PublicKey)
		}
	})
}

// A changed derivation would make every standby and backup lose its CA's key.
func TestDerivedKeyIsStableAndSurvivesACrashBetweenItsFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../operator/enrolment/testdata/v0.1.0/anchor")))
	keyFile := filepath.Join(directory, ca.KeyFileName)
	certificateFile := filepath.Join(directory, ca.CertificateFileName)
	template := testutil.Must(CreateTrustAnchor(directory, []string{"https://rpki.example.net"})).GetCertificate().GetCATemplate()
	template.KeyLabel = strings.Repeat("5A", 32)
	next := testutil.Must(rpki.IssueTrustAnchor(testutil.Must(ca.DeriveKey(keyFile, template.KeyLabel, nil)), template))
	require.Equal(t, "3b6a7904a61423396f46226a5091fa32e6c637a2", model.SKI(next.SKI).String())

	require.NoError(t, ca.WriteCertificate(certificateFile, next))
	require.NoError(t, ca.CheckCertifiedKey(next, testutil.Must(ca.LoadIssuer(keyFile, certificateFile, 0)).Key))
	require.NoError(t, testutil.Must(identity.NewRoot()).Save(directory))
	_, err := ca.LoadIssuer(keyFile, certificateFile, 0)
	require.ErrorContains(t, err, "was not derived from")
}
