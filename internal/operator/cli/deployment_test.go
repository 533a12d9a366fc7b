package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
)

const manualDirectory = "../../../docs/"

// guideFunctions are the assertions of the scripts in this file.
const guideFunctions = `
wait_until() { local deadline=$((SECONDS + 60)); until "$@"; do ((SECONDS < deadline)) || return 1; sleep 0.2; done; }
has_output() { local text=$1; shift; "$@" >.last 2>&1 || true; cat .last; grep -qE -- "$text" .last; }
lacks_output() { ! has_output "$@"; }
has_exit_code() { local expected=$1 actual=0; shift; "$@" || actual=$?; ((actual == expected)); }
stop_daemon() { kill "$(cat "$1.pid")" && wait "$(cat "$1.pid")"; }
`

func readManualPage(t *testing.T, name string) string {
	text, err := os.ReadFile(manualDirectory + name)
	require.NoError(t, err)
	return string(text)
}

// startGuideFederation runs the deployment guide until both members' routers exchange valid routes.
func startGuideFederation(t *testing.T) *labtest.Shell {
	t.Parallel()
	shell := labtest.StartShell(t, labtest.GetBinary(t))
	shell.Run(guideFunctions + labtest.ExtractScript(t, manualDirectory+"deployment.md", "Freeze the schedule"))
	return shell
}

func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	// The commands of credentials.md precede the backup, so that the restored CA meets their revocation.
	scriptBeforeBackup := labtest.ExtractScript(t, manualDirectory+"deployment.md", "Back up and restore a CA")
	scriptFromBackup := strings.TrimPrefix(labtest.ExtractScript(t, manualDirectory+"deployment.md", ""), scriptBeforeBackup)
	for name, script := range map[string]string{
		"current": scriptBeforeBackup + labtest.ExtractScript(t, manualDirectory+"credentials.md", "") + scriptFromBackup,
		"v0.1.0":  string(testutil.Must(os.ReadFile("testdata/deployment-v0.1.0.txt"))),
		"v0.2.0":  string(testutil.Must(os.ReadFile("testdata/deployment-v0.2.0.txt"))),
		// The guide of commit 8d20c4c has the same commands, byte for byte.
		"v0.3.0": string(testutil.Must(os.ReadFile("testdata/deployment-v0.3.0.txt"))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := labtest.StartShell(t, labtest.GetBinary(t))
			require.Equal(t, 2, strings.Count(shell.Run(script), "umea: scheduled rollover done"))
			for _, name := range []string{"as64500-request.json", "as64500-response.json", "as64500/ca.log", "as64500/umea.log"} {
				require.NotContains(t, string(testutil.Must(os.ReadFile(filepath.Join(shell.Directory, name)))), "PRIVATE KEY", name)
			}
		})
	}
}

func TestKeyReplacementGuide(t *testing.T) {
	shell := startGuideFederation(t)
	shell.Run("cp -r as64500 old-member; cp -r federation/tls/operator old-operator; cp federation/rpki-key.pem old-anchor-key.pem")
	shell.Run(labtest.ExtractScript(t, manualDirectory+"key-replacement.md", ""))
	shell.Run(`
has_exit_code 1 cmp old-member/rpki-key.pem as64500/rpki-key.pem
has_exit_code 1 cmp old-anchor-key.pem federation/rpki-key.pem
wait_until has_exit_code 1 pathseal health --server 127.0.1.1:8443 --credentials old-operator
# A cache that has lost its disk and has only the first locator still finds the trust anchor.
stop_daemon as64500/cache1; rm -r as64500/data/cache1; cp old-member/pathseal.tal as64500
start_daemon cache as64500/cache1
wait_until has_output trust_anchor_replaced pathseal health
# A CA that is restored from before its key rollover derives the current key.
stop_daemon as64500/ca; rm -r as64500/data/ca; cp as64500/rpki-key.pem new-key.pem; cp old-member/rpki-*.pem as64500
start_daemon ca as64500/ca
cp federation/pathseal.tal as64500
pathseal cache refresh --server 127.0.2.20:8443
pathseal health --wait 1m
pathseal rollover start umea --wait
wait_until cmp new-key.pem as64500/rpki-key.pem
has_output '\* valid' pathseal route show kiruna 198.51.100.0/24 --server 127.0.3.1:8443 --credentials as64501/tls/operator
`)
}

func TestRestoredAnchorRevokesAKeyThatItsBackupLacks(t *testing.T) {
	startGuideFederation(t).Run(`
pathseal ca backup federation-backup --config federation/ca.toml
for node in ca cache1 kiruna; do stop_daemon as64501/$node; done
rm -r as64501
pathseal member request as64501 --asn 64501 --output as64501-request.json
pathseal federation certify federation as64501-request.json --asn 64501 --prefix 203.0.113.0/24 --replace --output as64501-response.json
pathseal member install as64501 as64501-response.json
start_member 64501 127.0.3 203.0.113.0/24
pathseal health --wait 1m --server 127.0.3.10:8443 --credentials federation/tls/operator
start_router 64501 127.0.3 203.0.113.0/24 kiruna 64500 127.0.2.1
wait_until has_output '\* valid' pathseal route show umea 203.0.113.0/24

stop_daemon federation/ca
rm -r federation/{members,tls-authority.json,data/ca}
pathseal ca restore federation-backup --config federation/ca.toml
pathseal federation revoke federation --asn 64501 & revoke_pid=$!
wait_until has_exit_code 1 test -e federation/members/as64501.pem
start_daemon ca federation/ca
wait $revoke_pid
wait_until lacks_output '\* valid' pathseal route show umea 203.0.113.0/24
wait_until has_output 'is revoked' pathseal peer list kiruna --server 127.0.3.1:8443 --credentials as64501/tls/operator
has_exit_code 2 pathseal federation certify federation as64501-request.json --asn 64501 --output as64501-response.json
`)
}

func TestMemberRevocationIsNotReportedBeforeItsAcknowledgement(t *testing.T) {
	startGuideFederation(t).Run(`
stop_daemon federation/ca
has_exit_code 1 pathseal federation revoke federation --asn 64501 --wait 1s
has_output '64501 .* pending' pathseal federation members federation
start_daemon ca federation/ca
wait_until has_output '64501 .* yes' pathseal federation members federation
wait_until lacks_output '\* valid' pathseal route show umea 203.0.113.0/24
`)
}

func TestRevokedMemberLosesControlAndKeepsItsRoutesUnsigned(t *testing.T) {
	startGuideFederation(t).Run(`
announce_prefix() { pathseal route announce kiruna 192.0.2.0/24 --server 127.0.3.1:8443 --credentials as64501/tls/operator; }
# The replicas read the TLS revocation from ca.pem before the paused trust anchor publishes anything.
kill -STOP "$(cat federation/ca.pid)"
pathseal federation revoke federation --asn 64501 & revoke_pid=$!
for index in 1 2 3 4 5; do
  wait_until has_output 'is revoked|bad certificate' pathseal repo status --server 127.0.1.$index:8443 --credentials as64501/tls/operator
done
kill -CONT "$(cat federation/ca.pid)"
wait $revoke_pid
wait_until has_output '\* unsigned' pathseal route show umea 203.0.113.0/24
wait_until has_output 'is revoked' announce_prefix
wait_until has_output ca_not_certified pathseal health --server 127.0.3.10:8443 --credentials federation/tls/operator
has_output ca_not_certified pathseal health --server 127.0.3.10:8443 --credentials as64501/tls/operator
wait_until has_output 'is revoked' pathseal schedule freeze --server 127.0.3.10:8443 --credentials as64501/tls/operator

for node in federation/cache1 federation/cache2 as64501/cache1; do stop_daemon $node; done
stop_daemon as64501/kiruna; start_daemon router as64501/kiruna
wait_until has_output tls_credentials_revoked pathseal health --server 127.0.3.1:8443 --credentials federation/tls/operator
has_output 'is revoked' announce_prefix
`)
}

func TestCertifyWarnsAboutResourcesAndRaisesNoAlarm(t *testing.T) {
	startGuideFederation(t).Run(`
certify_member() { pathseal federation certify federation request.json --asn 64502 --replace --output response.json "$@"; }
pathseal member request as64502 --asn 64502 --output request.json
stop_daemon federation/ca
lacks_output warning certify_member --prefix 192.0.2.0/24
start_daemon ca federation/ca # It is ready once the certificate is published.
pathseal health --wait 1m --server 127.0.1.10:8443 --credentials federation/tls/operator
pathseal cache refresh
lacks_output validation_problems pathseal health
has_output 'warning: 203.0.113.0/25 overlaps the addresses of AS64501' certify_member --prefix 203.0.113.0/25
has_output 'warning: 0.0.0.0/0 is larger than any allocation' certify_member --prefix 0.0.0.0/0
has_output 'warning: AS64500 is also held' certify_member --additional-asn 64500
`)
}

func TestMemberSignsForAnAdditionalASN(t *testing.T) {
	startGuideFederation(t).Run(`
pathseal federation certify federation as64500-request.json --asn 64500 --additional-asn 64496 \
  --prefix 198.51.100.0/24,192.0.2.0/24 --replace --output as64500-response.json
has_exit_code 2 pathseal ca enrol-router lulea 127.0.2.2:8443 --asn 64496 --config as64500/ca.toml
pathseal member install as64500 as64500-response.json
pathseal tls issue as64500 router lulea --output as64500/tls/lulea
sed -e 's/umea/lulea/g; s/^asn = 64500/asn = 64496/; s/127.0.2.1\b/127.0.2.2/; s/198.51.100/192.0.2/; s/"peer"/"provider"/' \
  as64500/umea.toml >as64500/lulea.toml
printf '[[peer]]\naddress = "127.0.2.2:1790"\nasn = 64496\nrole = "customer"\n' >>as64501/kiruna.toml
kill -HUP "$(cat as64501/kiruna.pid)"
start_daemon router as64500/lulea
pathseal ca enrol-router lulea 127.0.2.2:8443 --asn 64496 --config as64500/ca.toml
pathseal config reload ca
wait_until has_output '\* valid' pathseal route show umea 192.0.2.0/24
timeout 60 pathseal rollover start lulea --wait
timeout 60 pathseal ca rollover --wait
timeout 60 pathseal rollover start lulea --emergency --wait
has_output 'AS64496 +key .* verified' pathseal route show umea 192.0.2.0/24
pathseal health --wait 1m
`)
}

func TestKeyReplacementsSurviveARepositoryThatHasLostThem(t *testing.T) {
	startGuideFederation(t).Run(`
as_federation() { pathseal "$@" --server 127.0.1.10:8443 --credentials federation/tls/operator; }
stop_replicas() { for index in 1 2 3 4 5; do stop_daemon federation/repo$index; done; }
stop_daemon federation/repo1; cp -r federation/data/repo1 old-replica; start_daemon repo federation/repo1
wait_until pathseal ca rollover --wait
as_federation ca rollover trust-anchor --wait
as_federation ca rollover trust-anchor --finish --wait
pathseal ca rollover --staging 1h
wait_until has_output 'Phase stage' pathseal ca rollover --status

stop_replicas; rm -r federation/data/repo?; cp -r old-replica federation/data/repo1
for index in 2 3 4 5; do start_daemon repo federation/repo$index; done
wait_until pathseal repo recover --config federation/repo1.toml
start_daemon repo federation/repo1
wait_until timeout 90 pathseal ca rollover --staging 0s --wait
timeout 90 pathseal rollover start umea --emergency --wait
pathseal health --wait 1m
wait_until has_output '\* valid' pathseal route show kiruna 198.51.100.0/24 --server 127.0.3.1:8443 --credentials as64501/tls/operator
`)
}

func TestConfigCheckRefusesACertificateWithWhichTheDaemonDoesNotStart(t *testing.T) {
	startGuideFederation(t).Run(`
sed 's#tls/ca/#../as64501/tls/ca/#g' as64500/ca.toml >as64500/other.toml
has_output 'which is another network' pathseal config check as64500/other.toml
pathseal tls issue federation repo unlisted --host rpki.example.net --output federation/tls/unlisted
sed 's#tls/repo1/#tls/unlisted/#g' federation/repo1.toml >federation/other.toml
has_output 'has the name "unlisted"' pathseal config check federation/other.toml
sed 's/:3324/:8443/' as64500/cache1.toml >as64500/other.toml
has_output 'two settings listen on' pathseal config check as64500/other.toml
sed 's/"[0-9.]*:3324/"0.0.0.0:8443/' as64500/cache1.toml >as64500/other.toml
has_output 'two settings listen on' pathseal config check as64500/other.toml
sed 's/^data_directory.*/data_directory = "umea.toml"/' as64500/umea.toml >as64500/other.toml
has_output 'is not a directory' pathseal config check as64500/other.toml
`)
}

func TestMemberCanListAReplicaForEveryCommand(t *testing.T) {
	startGuideFederation(t).Run(`
export PATHSEAL_SERVER=$PATHSEAL_SERVER,127.0.1.1:8443
pathseal health --wait 1m
pathseal config reload router
pathseal ca status
pathseal cache refresh
has_exit_code 1 pathseal health --wait 1ms --server 127.0.1.1:8443
`)
}

func TestRolloverListRefusesARouterNameOfTwoNetworks(t *testing.T) {
	startGuideFederation(t).Run(`
pathseal rollover start AS64500/umea --emergency --wait
pathseal ca enrol-router umea 127.0.3.2:8443 --config as64501/ca.toml
pathseal config reload ca --server 127.0.3.10:8443 --credentials as64501/tls/operator
pathseal rollover start umea --emergency --quarantine --server 127.0.3.10:8443 --credentials as64501/tls/operator
has_output 'AS64500, AS64501' pathseal rollover list umea --server 127.0.2.10:8443,127.0.3.10:8443 --credentials federation/tls/operator
has_output ' 64501 ' pathseal rollover status AS64501/umea --server 127.0.2.10:8443,127.0.3.10:8443 --credentials federation/tls/operator
for query in list history; do
  has_output ' umea ' pathseal rollover $query AS64500/umea --server 127.0.2.10:8443,127.0.3.10:8443 --credentials federation/tls/operator
done
`)
}
