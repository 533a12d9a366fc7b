package router

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func loadTestConfig(t *testing.T, settings string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "router.toml")
	require.NoError(t, os.WriteFile(path, []byte("asn = 64500\nrouter_id = '192.0.2.1'\nlisten = '127.0.0.1:1790'\ndata_directory = 'data'\n"+settings), 0o600))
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
	assert.Equal(t, []time.Duration{10 * time.Minute, 5 * time.Minute}, []time.Duration{signing.HoldTime.Duration(), signing.RestartTime.Duration()})
	assert.Len(t, signing.ListWarnings(), 2)
	legacy, err := loadTestConfig(t, timers)
	require.NoError(t, err)
	assert.Empty(t, legacy.ListWarnings())
}

func TestTransitExampleIsValid(t *testing.T) {
	require.NoError(t, CheckConfig("../../examples/transit/router.toml"))
}
