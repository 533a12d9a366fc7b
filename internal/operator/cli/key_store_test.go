package cli

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/keystore/keystoretest"
)

const keyStoreFunctions = `
has_no_private_key() { ! grep -l 'PRIVATE KEY' "$@"; }
as_federation() { pathseal "$@" --server 127.0.1.10:8443,127.0.1.1:8443,127.0.1.2:8443 --credentials federation/tls/operator; }
has_route() { has_output "\* $1" pathseal route show kiruna 198.51.100.0/24 --server 127.0.3.1:8443 --credentials as64501/tls/operator; }
get_active_ski() { pathseal key list umea --json | jq -r '.[] | select(.state == "active") | .ski'; }
`

// startFederationInStores runs the deployment guide with the keys of the federation in one store, and those of AS64500 in another.
func startFederationInStores(
	t *testing.T, startServer func(testing.TB) *keystoretest.Server,
) (shell *labtest.Shell, federationStore, memberStore *keystoretest.Server) {
	t.Parallel()
	shell = labtest.StartShell(t, labtest.GetBinary(t))
	federationStore, memberStore = startServer(t), startServer(t)
	script := labtest.ExtractScript(t, manualDirectory+"deployment.md", "Freeze the schedule")
	for command, store := range map[string]*keystoretest.Server{"federation init": federationStore, "member request as64500": memberStore} {
		script = regexp.MustCompile("(?m)^pathseal "+command).ReplaceAllString(script, "$0 --key-store '"+store.URI+"'")
	}
	// The cycle sets how often a CA probes its store.
	script = regexp.MustCompile(`(?m)^data_directory =`).ReplaceAllString(script, "cycle = \"1m\"\n$0")
	shell.Run(guideFunctions + keyStoreFunctions + script)
	return shell, federationStore, memberStore
}

func TestKeysStayInTheirStoreThroughReplacementsAndATakeover(t *testing.T) {
	t.Parallel()
	for name, startServer := range keystoretest.Starters {
		t.Run(name, func(t *testing.T) {
			shell, _, _ := startFederationInStores(t, startServer)
			shell.Run("cp -r as64500 standby; pathseal ca backup backup --config as64500/ca.toml; cp federation/rpki-key.pem old-anchor-key.pem")
			shell.Run(labtest.ExtractScript(t, manualDirectory+"key-replacement.md", ""))
			shell.Run(`
has_exit_code 1 cmp standby/rpki-key.pem as64500/rpki-key.pem
has_exit_code 1 cmp old-anchor-key.pem federation/rpki-key.pem
has_no_private_key {federation,as64500}/{rpki-key.pem,tls-authority.json} backup/tls-authority.json
jq -r .key backup/rpki.json | base64 -d | grep 'KEY REFERENCE'

# A standby with the reference to the first key finds the second in the store.
rm -r standby/{data,tls}; cp -r as64500/{tls,ca.pem,tls-authority.json} standby; sed -i 's/127.0.2.10:/127.0.2.11:/' standby/ca.toml
start_daemon ca standby/ca
stop_daemon as64500/ca
export PATHSEAL_SERVER=127.0.2.11:8443,127.0.2.1:8443
wait_until pathseal ca takeover
pathseal rollover start umea --emergency --wait
wait_until cmp standby/rpki-key.pem as64500/rpki-key.pem
has_route valid
`)
		})
	}
}

func TestUnavailableStoreLosesNoRouteAndBlocksNoRevocation(t *testing.T) {
	shell, federationStore, memberStore := startFederationInStores(t, keystoretest.StartToken)
	shell.Run("pathseal rollover start umea --wait; first_ski=$(get_active_ski)")
	federationStore.Stop()
	memberStore.SendSignal(syscall.SIGSTOP)
	shell.Run(`
wait_until has_output key_store_unavailable pathseal health
wait_until has_output key_store_unavailable as_federation health
has_exit_code 1 pathseal ca key-store federation
has_route valid; grep "$first_ski" .last
as_federation key revoke "$first_ski" --as-federation
# The router signs with its standby key if the CA had published that before the store stopped.
has_other_route() { has_route '(valid|unsigned)' && ! grep "$first_ski" .last; }
wait_until has_other_route
`)
	federationStore.Start()
	memberStore.SendSignal(syscall.SIGCONT)
	shell.Run(`
wait_until has_route valid
pathseal health --wait 1m
as_federation health --wait 1m
`)
}

func TestFederationOrdersAndRevokesWithoutItsKeyStore(t *testing.T) {
	shell, federationStore, _ := startFederationInStores(t, keystoretest.StartTPM)
	shell.Run(`
pathseal rollover start umea --wait; first_ski=$(get_active_ski)
order_emergency() { as_federation rollover start --all --emergency --as-federation "$@"; }
`)
	federationStore.SendSignal(syscall.SIGSTOP)
	shell.Run(`
order_emergency --wait
has_output 'is revoked' as_federation key show "$first_ski"
has_route valid; second_ski=$(get_active_ski)
`)
	federationStore.Stop()
	shell.Run(`
stop_daemon federation/ca; start_daemon ca federation/ca
wait_until has_output key_store_unavailable as_federation health
order_emergency --wait --member 64500
has_output 'is revoked' as_federation key show "$second_ski"
has_route valid

has_exit_code 1 pathseal federation revoke federation --asn 64500 2>refusal.txt
grep 'not revoked yet: --credentials must name' refusal.txt
has_route valid
for attempt in 1 2; do
  has_output 'router keys of AS64500 are revoked' pathseal federation revoke federation --asn 64500 --credentials federation/tls/operator
done
wait_until has_route unsigned
wait_until has_output 'the federation has revoked AS64500' pathseal repo status --server 127.0.1.1:8443
`)
	federationStore.Start()
	shell.Run(`
wait_until has_output tls_credentials_revoked as_federation health --server 127.0.2.1:8443
has_route unsigned
pathseal federation revoke federation --asn 64500
`)
}

func TestRevocationEndsTLSCredentialsOnceTheHungStoreOfTheRootReturns(t *testing.T) {
	shell, store := startGuideFederation(t), keystoretest.StartToken(t)
	shell.Run(tlsFunctions + keyStoreFunctions + fmt.Sprintf("pathseal ca key-store federation '%s'; replace_tls_root", store.URI))
	store.SendSignal(syscall.SIGSTOP)
	shell.Run(`
has_output 'router keys of AS64500 are revoked' pathseal federation revoke federation --asn 64500 --credentials federation/tls/operator
wait_until has_route unsigned
# The trust anchor's own key is in a file, so it withdraws the member's certificate.
wait_until has_output ca_not_certified as_federation health --server 127.0.2.10:8443
`)
	store.SendSignal(syscall.SIGCONT)
	shell.Run("wait_until has_output 'is revoked by the federation' pathseal repo status --server 127.0.1.1:8443")
}

func TestRestartedTrustAnchorReportsTheHungStoreOfTheRoot(t *testing.T) {
	shell, store := startGuideFederation(t), keystoretest.StartToken(t)
	shell.Run(tlsFunctions + keyStoreFunctions + fmt.Sprintf("pathseal ca key-store federation '%s'; replace_tls_root", store.URI))
	store.SendSignal(syscall.SIGSTOP)
	shell.Run(`
has_output 'router keys of AS64500 are revoked' pathseal federation revoke federation --asn 64500 --credentials federation/tls/operator
wait_until has_output ca_not_certified as_federation health --server 127.0.2.10:8443
`)
	shell.Run("stop_daemon federation/ca; start_daemon ca federation/ca; wait_until has_output key_store_unavailable as_federation health")
	store.SendSignal(syscall.SIGCONT)
	shell.Run("wait_until has_output 'is revoked by the federation' pathseal repo status --server 127.0.1.1:8443")
}

func TestCAOutlivesItsStoreAndRevokesInAnEmergency(t *testing.T) {
	shell, _, memberStore := startFederationInStores(t, keystoretest.StartTPM)
	shell.Run(`
pathseal rollover start umea --wait; first_ski=$(get_active_ski)
wait_until has_output '"standby_staged": true' pathseal rollover status umea --json
`)
	memberStore.Stop()
	shell.Run(`
pathseal config reload ca
pathseal rollover start umea --emergency --wait >emergency.log 2>&1 &
wait_until grep "revoked key $first_ski" emergency.log
has_output 'is revoked' as_federation key show "$first_ski"
has_route valid
stop_daemon as64500/ca; start_daemon ca as64500/ca
wait_until has_output key_store_unavailable pathseal health
`)
	memberStore.Start()
	shell.Run("pathseal health --wait 1m; pathseal rollover start umea --wait; has_route valid")
}

func TestMemberIsReleasedAfterItsOwnCAHasMovedItsKeyIntoAStore(t *testing.T) {
	startGuideFederation(t).Run(tlsFunctions + hostedMemberScript + fmt.Sprintf("store='%s'\n", keystoretest.StartTPM(t).URI) + `
at_host() { pathseal federation "$1" federation "${@:2}" --server 127.0.1.30:8443; }
at_own_ca() { pathseal "$@" --server 127.0.4.10:8443 --credentials bo; }
at_host export --asn 64502 --recipient "$(pathseal ca backup-key export.key)" --output export
mkdir as64502; sed '/^\[\[/,$d; s/64500/64502/; s/127.0.2.10:/127.0.4.10:/' as64500/ca.toml >as64502/ca.toml
pathseal ca restore export --config as64502/ca.toml --identity export.key
pathseal tls issue as64502 ca ca --output as64502/tls/ca
start_daemon ca as64502/ca
has_exit_code 1 at_host release --asn 64502
wait_until at_own_ca ca takeover
pathseal ca key-store as64502 "$store"
wait_until at_own_ca ca rollover --wait
stop_daemon federation/hosted1; start_daemon ca federation/hosted1
wait_until has_output ca_not_certified at_host hosted
at_host release --asn 64502
test ! -e federation/hosted/as64502/tls-authority.json
`)
}

func TestKeyCustodyGuide(t *testing.T) {
	shell := startGuideFederation(t)
	shell.Run(keyStoreFunctions + fmt.Sprintf("store='%s'\n", keystoretest.StartTPM(t).URI) + `
has_exit_code 2 pathseal ca key-store as64500 tpm:relative
has_exit_code 1 pathseal ca key-store as64500 "tpm:$PWD/missing"
has_output 'New keys: +file' pathseal ca key-store as64500
has_exit_code 1 pathseal federation init other --repository rpki.example.net --key-store "tpm:$PWD/missing"
pathseal federation init other --repository rpki.example.net --key-store "$store"
` + labtest.ExtractScript(t, manualDirectory+"key-custody.md", "") + `
wait_until has_no_private_key as64500/rpki-key.pem
has_output "CA key: +$store" pathseal ca key-store as64500
pathseal rollover start umea --wait
has_route valid
`)
}
