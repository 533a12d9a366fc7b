package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
)

// The operator of AS64501 runs each command of the runbook, and a neighbour's router shows the effect.
func TestEmergencyRunbookContainsEachCase(t *testing.T) {
	rows := regexp.MustCompile("(?m)^\\|.*`(pathseal [^`]+)` \\| .* \\|$").FindAllStringSubmatch(readManualPage(t, "emergency.md"), -1)
	require.Len(t, rows, 6)
	shell := startGuideFederation(t)
	shell.Run(`
export PATHSEAL_SERVER=127.0.3.10:8443 PATHSEAL_CREDENTIALS=$PWD/as64501/tls/operator
ask_neighbour() { pathseal "$@" --server 127.0.2.1:8443 --credentials as64500/tls/operator; }
wait_for_route() { wait_until has_output "\* $1" ask_neighbour route show umea 203.0.113.0/24; }
wait_for_key_count() { wait_until has_output "\"key_count\": $1," ask_neighbour view show umea --json; }
find_key() { pathseal key list kiruna | grep " $1 " | cut -d' ' -f1; }
is_revoked() { has_output "^$1 .* revoked" pathseal key list kiruna; }
`)
	for index, checks := range []string{
		`is_revoked $active; test $(find_key active) = $standby; wait_for_route valid; wait_for_key_count 4`,
		`is_revoked $active; is_revoked $standby; wait_for_route valid; wait_for_key_count 4`,
		`is_revoked $active; is_revoked $standby; wait_for_route valid; wait_for_key_count 4`,
		`is_revoked $active; is_revoked $standby; wait_for_route unsigned; wait_for_key_count 2
		pathseal rollover start kiruna --wait; wait_for_route valid`,
		`has_exit_code 1 cmp leaked-key.pem as64501/rpki-key.pem; test $(find_key active) = $active; wait_for_route valid`,
		`wait_for_route unsigned; wait_for_key_count 2
		wait_until has_output 'is revoked' pathseal peer list kiruna --server 127.0.3.1:8443`,
	} {
		command := strings.NewReplacer("ROUTER", "kiruna", "DIR", "federation", "ASN", "64501").Replace(rows[index][1])
		output := shell.Run(`wait_until has_output staged pathseal rollover status kiruna
active=$(find_key active) standby=$(find_key standby); cp as64501/rpki-key.pem leaked-key.pem
` + command + "\n" + checks)
		require.Equal(t, strings.Contains(command, "--emergency"), strings.Contains(output, "kiruna: revoked key "), output)
	}
}

func TestTakeoverAndRecoveryRunbooks(t *testing.T) {
	shell := startGuideFederation(t)
	const checkRoute = `wait_until has_output '\* valid' pathseal route show kiruna 198.51.100.0/24 \
  --server 127.0.3.1:8443 --credentials as64501/tls/operator
`
	require.Contains(t, shell.Run(labtest.ExtractScript(t, manualDirectory+"takeover.md", "")), "umea: scheduled rollover done")
	shell.Run(checkRoute + `has_output 'standby +127.0.2.11:8443 +active' pathseal ca status
has_output 'ca +127.0.2.10:8443 +standby' pathseal ca status`)

	require.Contains(t, shell.Run(labtest.ExtractScript(t, manualDirectory+"recovery.md", "")), "umea: scheduled rollover done")
	shell.Run(checkRoute + `has_output 'repo6 +serving' pathseal repo status --server 127.0.1.6:8443
wait_until has_exit_code 1 pathseal health --server 127.0.1.5:8443 --credentials federation/tls/operator`)
}
