package router

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// loadTestFiles loads router.toml, to which it adds the four required settings as lines 1 to 4.
func loadTestFiles(t *testing.T, files map[string]string) (*Config, error) {
	directory := filepath.Join(t.TempDir(), "site [1]")
	files["router.toml"] = "asn = 64500\nrouter_id = '192.0.2.1'\nlisten = '127.0.0.1:1790'\ndata_directory = 'data'\n" + files["router.toml"]
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	return LoadConfig(filepath.Join(directory, "router.toml"))
}

func TestPeerOverridesItsGroupAlsoWithFalseAndAnEmptyList(t *testing.T) {
	loaded, err := loadTestFiles(t, map[string]string{
		"router.toml": `include = ['peers/*.toml', 'peers/b.toml', '*.toml']
[[peer_group]]
name = 'members'
role = 'customer'
passive = true
bfd = true
bfd_interval = '1s'
max_prefixes = 100
import_deny = ['10.0.0.0/8']
import_prefix_list = 'allowed'
[[peer]]
address = '192.0.2.2:179'
asn = 64502
group = 'members'`,
		"unused.toml":       "# No tables.",
		"peers/b.toml":      "peer = [{ address = '192.0.2.4:179', asn = 64504, role = 'provider' }]",
		"peers/allowed.txt": "198.51.100.0/24",
		"peers/.a.toml":     "an editor's file",
		"peers/a.toml": `[[prefix_list]]
name = 'allowed'
files = ['allowed.txt']
[[peer]]
address = '192.0.2.3:179'
asn = 64503
group = 'members'
Passive = false
bfd = false
max_prefixes = 5
import_deny = []`,
	})
	require.NoError(t, err)
	require.Len(t, loaded.Peers, 3)
	inheriting, overriding, ungrouped := loaded.Peers[0], loaded.Peers[1], loaded.Peers[2]
	assert.Equal(t, SessionConfig{
		Name: "192.0.2.2:179", Address: "192.0.2.2:179", ASN: 64502, Role: RoleCustomer, Passive: true,
		BFD: true, BFDInterval: config.Duration(time.Second), BFDMultiplier: 3,
	}, inheriting.SessionConfig)
	assert.Equal(t, SessionConfig{Name: "192.0.2.3:179", Address: "192.0.2.3:179", ASN: 64503, Role: RoleCustomer}, overriding.SessionConfig)
	assert.Equal(t, []uint32{100, 5, 0}, []uint32{inheriting.MaxPrefixes, overriding.MaxPrefixes, ungrouped.MaxPrefixes})
	assert.Equal(t, []string{"10.0.0.0/8"}, inheriting.ImportDeny)
	assert.Empty(t, overriding.ImportDeny)
	assert.Equal(t, "allowed", overriding.ImportPrefixList)
}

func TestErrorsInGroupsAndIncludedFilesNameFileAndLine(t *testing.T) {
	const peer = "[[peer]]\naddress = '192.0.2.2:179'\nasn = 64502\nrole = 'peer'\n"
	const include = "include = ['peers/*.toml']\n"
	for _, test := range []struct{ router, included, expected string }{
		{"include = ['missing.toml']", "", "missing.toml: no such file"},
		{"include = ['peers']", "", "peers: is a directory"},
		{"include = ['*/a.toml']", "", "a.toml: no such file"},
		{"include = ['missing/*.toml']", "", "directory must be readable"},
		{"include = [\n'peers/*.conf']", "", "router.toml:6: include"},
		{"include = ['peers/[']", "", "syntax error in pattern"},
		{include, " \n", "b.toml: the file is blank"},
		{include, "\nasn = 1", `b.toml:2: key "asn" is not allowed in an included file`},
		{include, "include = ['a.toml']", `b.toml:1: key "include" is not allowed`},
		{include, peer + "pasive = true", `b.toml:5: unknown key "peer.pasive"`},
		{include + peer, "\n" + peer, `b.toml:2: peer "192.0.2.2:179" is listed twice`},
		{include + peer + "families = []", peer, "router.toml:10: peer 1"},
		{include, peer + "group = 'x'", `b.toml:5: peer 2 ("192.0.2.2:179") in group "x": no [[peer_group]] is named "x"`},
		{include, "[[peer_group]]\nname = 'x'\nfamilies = []\n" + peer + "group = 'x'", `b.toml:4: peer 2 ("192.0.2.2:179") in group "x": fam`},
		{include + "[[peer_group]]\nname = 'x'", "\n[[peer_group]]\nname = 'x'", `b.toml:3: peer_group "x": name is required and must be unique`},
		{include, "[[peer_group]]\nname = 'x'\naddress = '192.0.2.2:179'", "b.toml:3: peer_group \"x\": address is a setting of one"},
		{include, "[[peer_group]]\nname = 'x'\ngroup = 'x'", "a group cannot be in another"},
		{include, "[[policy]]\nname = 'x'\n[[policy.rule]]\naction = 'deny'", "b.toml:4: policy"},
	} {
		_, err := loadTestFiles(t, map[string]string{
			"router.toml": test.router, "peers/a.toml": strings.ReplaceAll(peer, "2:179", "9:179"), "peers/b.toml": test.included,
		})
		assert.ErrorContains(t, err, test.expected)
		assert.ErrorAs(t, err, new(*config.InputError))
	}
}

func TestReloadAppliesAnIncludedGroupAndMetricsCountThePeersPrefixes(t *testing.T) {
	h := newHarness(t, time.Hour)
	includedPath := filepath.Join(filepath.Dir(h.configPath), "customers.toml")
	writeGroup := func(settings string) {
		require.NoError(t, os.WriteFile(includedPath, []byte("[[peer_group]]\nname = 'customers'\nmax_prefixes = 50\n"+settings), 0o600))
	}
	writeGroup("")
	h.config.Include = []config.Path{"customers.toml"}
	h.config.Peers[0].Group = "customers"
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 10)
	legacy.waitForRoutes(10, nil)

	writeGroup("import_deny = ['10.0.0.0/22 le 24']")
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(6, nil)
	writeGroup("import_deny = ['10.0.0.0/33']")
	require.ErrorContains(t, h.reloadConfig(), `in group "customers"`)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 6, Filtered: 4})
	assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
	metrics := h.getMetrics()
	for _, expected := range []string{
		`peer_received_routes{peer="upstream",state="unsigned"} 6`, `peer_received_routes{peer="upstream",state="filtered"} 4`,
		`peer_advertised_prefixes{peer="legacy"} 6`, `peer_advertised_prefixes{peer="upstream"} 0`, `peer_max_prefixes{peer="upstream"} 50`,
	} {
		assert.Contains(t, metrics, "pathseal_router_"+expected+"\n")
	}
}

func TestRouteServerOfTheManualIsValid(t *testing.T) {
	page, err := os.ReadFile("../../docs/route-server.md")
	require.NoError(t, err)
	_, text, _ := strings.Cut(string(page), "data_directory = \"data\"\n")
	text, _, _ = strings.Cut(text, "```")
	loaded, err := loadTestConfig(t, text)
	require.NoError(t, err)
	require.Len(t, loaded.Peers, 2)
	assert.True(t, loaded.Peers[1].RouteServerClient)
	for _, settings := range []string{"role = 'provider'", "route_server = true"} {
		_, err = loadTestConfig(t, text+settings)
		assert.ErrorContains(t, err, "route_server_client requires")
	}
}
