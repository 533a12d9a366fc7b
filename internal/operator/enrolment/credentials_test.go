package enrolment

import (
	"os"
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestOutdatedAuthorityIssuesNothingUnderARetiredRoot(t *testing.T) {
	federation := enrolMember(t)
	require.NoError(t, WriteRequest("later", "later.json", 64501, ""))
	current := testutil.Must(identity.LoadAuthority("federation"))
	require.NoError(t, current.ReplaceRoot())
	require.NoError(t, current.RetirePreviousRoot())
	for _, directory := range []string{"federation/", "member/"} {
		require.NoError(t, os.WriteFile(directory+identity.PublishedFileName, current.ExportTrustUpdate(), 0o600))
	}
	expected := readTree(t, ".")
	for name, err := range map[string]error{
		"federation's leaf": getError(issueCredentials("federation", "repo1", identity.RoleRepo, "repo1", nil)),
		"member's leaf":     getError(issueCredentials("member", "member/tls", identity.RoleCA, "ca", nil)),
		"certification":     certifyMember(t, federation, 64501, "later.json", "new.json"),
		"renewal":           federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "request.json", ResponsePath: "new.json"}),
		"installation":      InstallResponse("member", "response.json"),
	} {
		require.ErrorContains(t, err, "is retired", name)
	}
	require.Equal(t, expected, readTree(t, "."))

	require.NoError(t, current.Save("federation"))
	require.NoError(t, federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "request.json", ResponsePath: "response.json"}))
	require.NoError(t, InstallResponse("member", "response.json"))
	require.NoError(t, getError(issueCredentials("member", "member/tls", identity.RoleCA, "ca", nil)))
}

func TestRenewedCredentialsAreInUseWhenTheTLSRootIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		federation := enrolMember(t)
		testutil.Must(issueCredentials("federation", "node", identity.RoleCA, "ca", nil))
		node := testutil.Must(identity.Load(identity.NewFiles("node")))
		testutil.Must(federation.ReplaceTLSRoot(t.Context()))
		require.NoError(t, federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "request.json", ResponsePath: "response.json"}))
		previousCertificate := node.GetCertificate()
		testutil.Must(issueCredentials("federation", "node", identity.RoleCA, "ca", nil))
		require.NoError(t, federation.RetireTLSRoot(t.Context()))
		require.NotEqual(t, previousCertificate, node.GetCertificate())
	})
}

func TestInterruptedTLSRootRetirementCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		federation := enrolMember(t)
		path := tlsauthority.GetTrustFile("federation")
		readCertificates := func() []string {
			return regexp.MustCompile(`BEGIN CERTIFICATE-----[^-]+`).FindAllString(string(testutil.Must(os.ReadFile(path))), -1)
		}
		for range 2 {
			testutil.Must(federation.ReplaceTLSRoot(t.Context()))
			require.NoError(t, federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "request.json", ResponsePath: "response.json"}))
			previous := testutil.Must(os.ReadFile(path))
			require.NoError(t, federation.RetireTLSRoot(t.Context()))
			expected := readCertificates()
			require.NoError(t, os.WriteFile(path, previous, 0o600))
			require.NoError(t, federation.RetireTLSRoot(t.Context()))
			require.Equal(t, expected, readCertificates())
			require.ErrorContains(t, federation.RetireTLSRoot(t.Context()), "no replacement")
		}
	})
}

func issueCredentials(directory, outputDirectory string, role identity.Role, name string, hosts []string) (identity.Files, error) {
	return IssueCredentials(directory, outputDirectory, identity.LeafRequest{Role: role, Name: name, Hosts: hosts})
}
