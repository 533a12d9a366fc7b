package enrolment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
)

func TestFederationWritesToTheConfiguredMembersDirectory(t *testing.T) {
	enrolMember(t)
	text := strings.Replace(caConfigText, "asn = 64500", "trust_anchor = true\nmembers_directory = 'certified'", 1)
	require.NoError(t, os.Mkdir("federation/certified", 0o700))
	require.NoError(t, os.WriteFile("federation/other.toml", []byte(text), 0o600))
	settings := testutil.Must(ca.LoadConfig("federation/other.toml"))
	require.ErrorContains(t, CheckMembersDirectory(settings), "commands write to")
	require.NoError(t, os.Rename("federation/other.toml", "federation/ca.toml"))
	require.NoError(t, CheckMembersDirectory(settings))
	foundingText := "trust_anchor = true\nkey_file = 'rpki-key.pem'\nmembers_directory = 'certified'" // With replicas, nothing is queued.
	require.NoError(t, os.WriteFile("federation/ca.toml", []byte(foundingText), 0o600))
	federation := testutil.Must(OpenFederation(t.Context(), "federation"))
	defer federation.Close()
	require.NoError(t, certifyMember(t, federation, 64500, "request.json", "response.json"))
	require.Len(t, testutil.Must(filepath.Glob("federation/certified/as64500-*.request")), 1)
}
