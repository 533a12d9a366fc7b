package router

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
)

func loadTestConfig(t *testing.T, settings string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "router.toml")
	require.NoError(t, os.WriteFile(path,
		[]byte("asn = 64500\nrouter_id = '192.0.2.1'\nlisten = '127.0.0.1:1790'\ndata_directory = 'data'\n"+settings), 0o600))
	return LoadConfig(path)
}

func TestContradictorySettingsAreRefused(t *testing.T) {
	const customer = "[[peer]]\naddress = '127.0.0.2:1790'\nasn = 64501\nrole = 'customer'\n"
	for settings, expected := range map[string]string{
		"send_hold_time = '90s'":                   "must exceed hold_time",
		"customer_community = '64500:*'":           "single value",
		customer + "route_reflector_client = true": "own AS",
		customer + "route_server = true":           "peer or provider",
		customer + "accept_blackhole = true":       "requires import_allow",
		customer + "families = []":                 "expected ipv4",
		customer + "families = ['inet']":           "expected ipv4",
		customer + "bfd_interval = '1s'":           "require bfd",
		customer + "import_policies = ['missing']": "no [[policy]]",
		customer + "export_prefix_list = 'none'":   "no [[prefix_list]]",
	} {
		_, err := loadTestConfig(t, settings)
		assert.ErrorContains(t, err, expected, settings)
	}
}

func TestSigningRouterCapsTimersThatWouldDelayARevocation(t *testing.T) {
	const timers = "hold_time = '0s'\nrestart_time = '1h'\n"
	signing, err := loadTestConfig(t, timers+"bgpsec = true\ncache = [{ address = '127.0.0.1:1', transport = 'tcp' }]")
	require.NoError(t, err)
	assert.Equal(t, []time.Duration{10 * time.Minute, 5 * time.Minute},
		[]time.Duration{signing.HoldTime.Duration(), signing.RestartTime.Duration()})
	assert.Len(t, signing.ListWarnings(), 2)
	legacy, err := loadTestConfig(t, timers)
	require.NoError(t, err)
	assert.Empty(t, legacy.ListWarnings())
}

func TestDefaultTimersOfASigningRouterEndARetentionWithinTwoCycles(t *testing.T) {
	for _, cycle := range []time.Duration{3 * time.Second, 5 * time.Second, time.Minute, 134 * time.Second, 135 * time.Second, time.Hour} {
		loaded, err := loadTestConfig(t, "cycle = '"+cycle.String()+"'\nbgpsec = true\ncache = [{ address = '127.0.0.1:1', transport = 'tcp' }]")
		require.NoError(t, err)
		timers := []time.Duration{loaded.HoldTime.Duration(), loaded.RestartTime.Duration()}
		assert.LessOrEqual(t, timers[0]+timers[1]*3/2, 2*cycle)
		assert.Empty(t, loaded.ListWarnings())
		if cycle >= 135*time.Second {
			assert.Equal(t, []time.Duration{90 * time.Second, 2 * time.Minute}, timers)
		}
	}
}

func TestSigningRouterAcceptsNoTimersThatRetainRoutesBeyondTwoCycles(t *testing.T) {
	const signing = "bgpsec = true\ncache = [{ address = '127.0.0.1:1', transport = 'tcp' }]\n"
	for _, timers := range []string{
		"cycle = '5s'\nhold_time = '20s'", "cycle = '5s'\nrestart_time = '4s'", "cycle = '179s'\nhold_time = '0s'\nrestart_time = '1h'",
		"cycle = '2s'",
	} {
		_, err := loadTestConfig(t, signing+timers)
		require.ErrorContains(t, err, "at most two cycles", timers)
		for _, accepted := range []string{timers, signing + "allow_long_timers = true\n" + timers} {
			_, err = loadTestConfig(t, accepted)
			require.NoError(t, err, accepted)
		}
	}
	for cycle := model.MinCappedCycle; cycle < 20*time.Minute; cycle += time.Second {
		assert.LessOrEqual(t, model.Cycle(cycle).MaxHoldTime()+model.Cycle(cycle).MaxRestartTime()*3/2, 2*cycle)
	}
}

func TestTransitExampleIsValid(t *testing.T) {
	require.NoError(t, CheckConfig("../../examples/transit/router.toml"))
}

func TestEmptyAndIgnoredSettingsAreRefusedWithTheirLine(t *testing.T) {
	const (
		customer = "[[peer]]\naddress = '127.0.0.2:1790'\nasn = 64501\nrole = 'customer'\n"
		internal = "[[peer]]\naddress = '127.0.0.3:1790'\nasn = 64500\n"
		rule     = "[[policy]]\nname = 'p'\n[[policy.rule]]\n"
		reject   = rule + "action = 'reject'\n"
	)
	// The last line of each text is at fault.
	for _, settings := range []string{
		"originate_file = ''", "cluster_id = ''", "cycle = '0s'", "view_wait = '0s'", "restart_time = '0s'", "hold_time = '1s'",
		"originate = ['192.0.2.0/24',\n'192.0.2.1/24']",
		"[[prefix_list]]\nname = 'a'\nfiles = []", "prefix_list = [{ name = 'a' }]", "policy = [{ name = 'a' }]",
		customer + "import_prefix_list = ''", customer + "md5_password = ''", customer + "max_prefixes = 0", customer + "gtsm_hops = 0",
		customer + "import_prefix_list = 'missing'", customer + "import_deny = ['10.0.0.0/8',\n'10.0.0.1/8']",
		customer + internal + "skip_role_check = true",
		customer + "multihop = true\nbfd = true", customer + "passive = true\nlocal_address = '127.0.0.9'",
		customer + "local_address = '::1'", customer + "local_address = '0.0.0.0'", customer + "local_address = '224.0.0.5'",
		reject + "prefix_list = ''", reject + "as_path = ''", reject + "origin_state = ''", reject + "path_state = ''",
		reject + "communities = []", reject + "as_path_contains = []", reject + "min_as_path_length = 0", reject + "as_path = '('",
		rule + "set_med = 1\naction = 'reject'",
		rule + "set_local_pref = 1\n" + customer + "export_policies = ['p']",
		rule + "prepend_count = 1\n" + internal + "export_policies = ['p']",
		reject + "path_state = 'local'\n" + customer + "import_policies = ['p']",
		rule + "origin_state = 'invalid'\naction = 'accept'\n" + customer + "import_policies = ['p']",
	} {
		_, err := loadTestConfig(t, settings)
		assert.ErrorContains(t, err, fmt.Sprintf("router.toml:%d: ", 5+strings.Count(settings, "\n")), settings)
	}
	_, err := loadTestConfig(t, "kernel_table = 0\nprepend_count = 0\noriginate = []\n"+customer+"import_deny = []")
	require.NoError(t, err)
}

func TestPrefixWithTwoPrependCountsIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "prefixes.txt")
	require.NoError(t, os.WriteFile(path, []byte("192.0.2.0/24 1\n192.0.2.0/24 1\n192.0.2.0/24\n"), 0o600))
	_, err := loadOriginations(&Config{OriginateFile: config.Path(path)})
	require.ErrorContains(t, err, "prefixes.txt:3: prefix 192.0.2.0/24 is already listed")
}

func TestPeersAtOneAddressNeedTheSameListenerSettings(t *testing.T) {
	const peers = "[[peer]]\naddress = '[fe80::2%east]:179'\nasn = 64501\nrole = 'peer'\n" +
		"[[peer]]\naddress = '[fe80::2%west]:179'\nasn = 64502\nrole = 'peer'\n"
	_, err := loadTestConfig(t, peers)
	require.NoError(t, err)
	for setting, expected := range map[string]string{"md5_password = 'secret'": "TCP-MD5", "gtsm_hops = 1": "GTSM"} {
		_, err = loadTestConfig(t, peers+setting)
		assert.ErrorContains(t, err, expected)
	}
}

func TestReloadThatTheListenerCannotApplyKeepsEverySession(t *testing.T) {
	content, err := os.ReadFile("/proc/sys/net/core/optmem_max")
	require.NoError(t, err)
	optionMemoryBytes, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	const minKeyBytes = 100
	var numerousPeers []PeerConfig
	for address := netip.MustParseAddr("127.1.0.1"); len(numerousPeers) <= optionMemoryBytes/minKeyBytes; address = address.Next() {
		numerousPeers = append(numerousPeers, PeerConfig{SessionConfig: SessionConfig{
			Address: address.String() + ":1", ASN: originASN, Role: RolePeer, Passive: true, MD5Password: "secret",
		}})
	}
	conflictingPeer := numerousPeers[0]
	conflictingPeer.Address = "127.0.0.1:1"

	h := newHarness(t, time.Minute)
	h.config.Peers = h.config.Peers[1:]
	h.config.Peers[0].Address = "localhost:1"
	h.startSigningRouter(nil)
	h.connectPeer(signedASN, true)
	legacy := h.connectPeer(legacyASN, false)
	session := readField(legacy, &legacy.session)
	keptPeers := h.config.Peers[:1]
	for expected, added := range map[string][]PeerConfig{"optmem_max": numerousPeers, "different TCP-MD5 passwords": {conflictingPeer}} {
		h.config.Peers = slices.Concat(keptPeers, added)
		assert.ErrorContains(t, h.reloadConfig(), expected)
		require.NoError(t, session.WaitOutputConsumed(t.Context()))
		require.NoError(t, session.Err(), expected)
	}
}
