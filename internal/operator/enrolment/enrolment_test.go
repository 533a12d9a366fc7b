package enrolment

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

const caConfigText = `# The member's CA.
asn = 64500
key_file = "rpki-key.pem"
certificate_file = "rpki-cert.pem"
repository = ["127.0.0.1:8443"]
data_directory = "data"
tls = { ca_file = "tls/ca.pem", cert_file = "tls/cert.pem", key_file = "tls/key.pem" }
`

func getError[T any](_ T, err error) error { return err }

func certifyMember(t *testing.T, federation *Federation, asn uint32, requestPath, responsePath string) error {
	return federation.CertifyMember(t.Context(), Exchange{ASN: asn, RequestPath: requestPath,
		ResponsePath: responsePath}, ResourceChange{MayReplace: true})
}

// enrolMember creates "federation" and its member "member" in a new working directory.
func enrolMember(t *testing.T) *Federation {
	t.Chdir(t.TempDir())
	require.NoError(t,
		errors.Join(CreateFederation("federation", []string{"127.0.0.1:8443"}, ""), WriteRequest("member", "request.json", 64500, "")))
	federation, err := OpenFederation(t.Context(), "federation")
	require.NoError(t, err)
	require.NoError(t,
		errors.Join(certifyMember(t, federation, 64500, "request.json", "response.json"), InstallResponse("member", "response.json"),
			getError(issueCredentials("member", "member/tls", identity.RoleCA, "ca", nil)),
			os.WriteFile("member/ca.toml", []byte(caConfigText), 0o600)))
	return federation
}

func readTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(filepath.Join(directory, path))
		files[path] = string(content)
		return err
	}))
	return files
}

func TestBadInputChangesNoFile(t *testing.T) {
	federation := enrolMember(t)
	require.NoError(t, WriteRequest("other", "other.json", 64500, ""))
	expected := readTree(t, ".")
	for name, err := range map[string]error{
		"second init":            CreateFederation("federation", []string{"127.0.0.1:8443"}, ""),
		"address with bad port":  CreateFederation("new", []string{"repo.example:https"}, ""),
		"address with a path":    CreateFederation("new", []string{"repo.example/rrdp"}, ""),
		"request in federation":  WriteRequest("federation", "new.json", 64500, ""),
		"request replaces a key": WriteRequest("member", "member/rpki-key.pem", 64500, ""),
		"mistyped ASN":           certifyMember(t, federation, 64501, "request.json", "new.json"),
		"response as request":    certifyMember(t, federation, 64500, "response.json", "new.json"),
		"missing directory":      certifyMember(t, federation, 64500, "request.json", "none/new.json"),
		"renewal of another key": federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "other.json", ResponsePath: "new.json"}),
		"unknown member":         federation.RevokeMember(t.Context(), 64501, api.Justification{}),
		"response of other keys": InstallResponse("other", "response.json"),
		"unknown role":           getError(RevokeCredentials(t.Context(), "member", "ruoter", "r1")),
		"replaces other holder":  getError(issueCredentials("member", "member/tls", identity.RoleRouter, "r1", nil)),
		"member issues replica":  getError(issueCredentials("member", "new", identity.RoleRepo, "r1", nil)),
		"issue before install":   getError(issueCredentials("other", "new", identity.RoleRouter, "r1", nil)),
		"router without port":    EnrolRouter("member/ca.toml", ca.RouterConfig{Name: "r1", Address: "r1"}),
		"unknown router":         DecommissionRouter(t.Context(), "member/ca.toml", "r1"),
		"backup into used path":  BackUpCA("member/ca.toml", "federation"),
		"restore without backup": RestoreCA("new/ca.toml", "member"),
	} {
		if !errors.As(err, new(*config.InputError)) {
			t.Errorf("%s: error = %v, expected an InputError", name, err)
		}
	}
	if !maps.Equal(readTree(t, "."), expected) {
		t.Error("a refused procedure changed a file")
	}
}

func TestRestoreRecreatesEveryFileOnNewHost(t *testing.T) {
	enrolMember(t)
	require.NoError(t,
		errors.Join(BackUpCA("member/ca.toml", "backup"), RestoreCA("restored/ca.toml", "backup"), ca.CheckConfig("restored/ca.toml")))
	if !maps.Equal(readTree(t, "restored"), readTree(t, "member")) {
		t.Error("the restored directory differs from the original")
	}
}

func TestRouterEditsKeepOtherText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.toml")
	const routerText = "[[router]] # r1\nname = 'r1'\naddress = \"\"\"\n127.0.0.1:1\"\"\" # API\n\n"
	const roaText = "# Our prefix.\n[[roa]]\nprefix = '192.0.2.0/24'\n"
	added := ca.RouterConfig{Name: `r"2`, Address: "127.0.0.1:2"}
	require.NoError(t, errors.Join(os.WriteFile(path, []byte(caConfigText+routerText+roaText), 0o600),
		EnrolRouter(path, added), EnrolRouter(path, added), DecommissionRouter(t.Context(), path, "r1")))
	expected := caConfigText + roaText + "\n[[router]]\nname = 'r\"2'\naddress = '127.0.0.1:2'\n"
	settings, err := ca.LoadConfig(path)
	require.NoError(t, err)
	removedAt := settings.RemovedRouters[0].Time
	require.WithinDuration(t, time.Now(), removedAt, time.Minute)
	expected += "\n[[removed_router]]\nname = 'r1'\ntime = " + removedAt.Format(time.RFC3339Nano) + "\n"
	if actual, _ := os.ReadFile(path); string(actual) != expected {
		t.Errorf("file:\n%s\nexpected:\n%s", actual, expected)
	}
}

func FuzzParseDocument(f *testing.F) {
	f.Add([]byte(`{"type": "pathseal member request", "version": 1, "asn": 64500, "rpki": "", "tls": ""}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if content, err := parseDocument(text, requestType, 64500); err == nil &&
			(content.ASN != 64500 || content.Version != documentVersion) {
			t.Errorf("accepted %+v", content)
		}
	})
}

func TestRenewalKeepsTheHostsOfAReplica(t *testing.T) {
	enrolMember(t)
	renewReplica := func(directory, outputDirectory string, hosts ...string) []string {
		files, err := issueCredentials(directory, outputDirectory, identity.RoleRepo, "repo1", hosts)
		require.NoError(t, err)
		_, certifiedHosts, err := files.ReadHolder()
		require.NoError(t, err)
		return certifiedHosts
	}
	require.NoError(t, os.CopyFS("standby", os.DirFS("federation")))
	expected := []string{"rpki.example.net", "192.0.2.1"}
	renewReplica("federation", "repo1", expected...)
	require.Equal(t, expected, renewReplica("federation", "repo1"))
	require.Equal(t, expected, renewReplica("federation", "new-directory"))
	require.Equal(t, expected, renewReplica("standby", "repo1"))
	require.Equal(t, []string{"other.example.net"}, renewReplica("federation", "repo1", "other.example.net"))
}
