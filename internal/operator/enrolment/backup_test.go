package enrolment

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestEncryptedBackupRestoresOnlyWholeAndWithItsKey(t *testing.T) {
	enrolMember(t)
	require.NoError(t, durable.CreateMissingFile("member/data/events.jsonl", []byte("{\"version\":1}\n"), 0o600))
	recipients := testutil.Must(ParseRecipients([]string{testutil.Must(CreateBackupKey("backup.key"))}))
	identities := testutil.Must(ReadIdentities("backup.key"))
	require.NoError(t, BackUpCA("member/ca.toml", "backup", recipients...))
	require.Len(t, testutil.Must(os.ReadDir("backup")), 1)
	encrypted := testutil.Must(os.ReadFile("backup/" + archiveName))
	require.NoError(t, durable.CreateMissingFile("truncated/"+archiveName, encrypted[:len(encrypted)-1], 0o600))

	for name, err := range map[string]error{
		"no key":          RestoreCA("restored/ca.toml", "backup"),
		"another key":     RestoreCA("restored/ca.toml", "backup", testutil.Must(age.GenerateHybridIdentity())),
		"truncated":       RestoreCA("restored/ca.toml", "truncated", identities...),
		"empty recipient": getError(ParseRecipients([]string{""})),
		"existing key":    getError(CreateBackupKey("backup.key")),
	} {
		require.ErrorAs(t, err, new(*config.InputError), name)
	}
	require.NoDirExists(t, "restored")
	require.NoError(t, RestoreCA("restored/ca.toml", "backup", identities...))
	require.Equal(t, readTree(t, "member"), readTree(t, "restored"))
}

func TestBackupsOfTheFirstReleaseRestore(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"anchor", "member"} {
		configPath := filepath.Join(directory, name, "ca.toml")
		require.NoError(t, RestoreCA(configPath, filepath.Join("testdata", "v0.1.0", name)))
		require.NoError(t, ca.CheckConfig(configPath))
		require.NoError(t, getError(identity.LoadAuthority(filepath.Dir(configPath))))
	}
	members := testutil.Must(testutil.Must(OpenFederation(t.Context(), filepath.Join(directory, "anchor"))).ListMembers(t.Context()))
	require.Len(t, members, 1)
	require.EqualValues(t, 64500, members[0].ASN)
}

// In each backup AS64500 has replaced its CA key, AS64502 its prefixes, AS64503 and AS64505 are revoked, and AS64504 has enrolled again.
// members.json is the output of that release's `federation members --json`.
func TestBackupsOfLaterReleasesRestoreWhole(t *testing.T) {
	for _, release := range []string{"v0.2.0", "8d20c4c", "v0.3.0"} {
		t.Run(release, func(t *testing.T) {
			directory := t.TempDir()
			for _, name := range []string{"anchor", "member"} {
				configPath := filepath.Join(directory, name, "ca.toml")
				require.NoError(t, RestoreCA(configPath, filepath.Join("testdata", release, name)))
				require.NoError(t, ca.CheckConfig(configPath))
				require.NoError(t, getError(identity.LoadAuthority(filepath.Dir(configPath))))
			}
			require.NoError(t, os.Remove(filepath.Join(directory, "anchor", "ca.toml"))) // It names replicas.
			federation := testutil.Must(OpenFederation(t.Context(), filepath.Join(directory, "anchor")))
			var expected []api.Member
			require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(filepath.Join("testdata", release, "members.json"))), &expected))
			for index, member := range expected { // A backup lacks the file that marks a revocation as pending.
				expected[index].Revoked, expected[index].RevocationPending = member.Revoked || member.RevocationPending, false
			}
			require.ElementsMatch(t, expected, testutil.Must(federation.ListMembers(t.Context())))
			for asn, prefix := range map[uint32]string{64500: "198.51.100.0/24", 64502: "10.2.0.0/17", 64504: "10.4.0.0/17"} {
				require.Equal(t, []netip.Prefix{netip.MustParsePrefix(prefix)}, testutil.Must(federation.GetMember(asn)).Enrolment.Prefixes.Value)
			}
		})
	}
}

func TestRestoredFederationKeepsTheOldTLSRootForAMemberThatItsBackupLacks(t *testing.T) {
	federation := enrolMember(t)
	const authorityPath = "federation/" + identity.AuthorityFileName
	backup := testutil.Must(os.ReadFile(authorityPath))
	require.NoError(t, WriteRequest("later", "later.json", 64501, ""))
	require.NoError(t, certifyMember(t, federation, 64501, "later.json", "later-response.json"))
	require.NoError(t, os.WriteFile(authorityPath, backup, 0o600))

	require.Equal(t, []string{"as64500", "as64501"}, testutil.Must(federation.ReplaceTLSRoot(t.Context())))
	require.NoError(t, federation.RenewMember(t.Context(), Exchange{ASN: 64500, RequestPath: "request.json", ResponsePath: "response.json"}))
	require.ErrorContains(t, federation.RetireTLSRoot(t.Context()), "first: as64501")
	require.NoError(t, federation.RevokeMember(t.Context(), 64501, api.Justification{}))
	require.NoError(t, federation.RetireTLSRoot(t.Context()))
}
