package cli

import (
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/lab/labtest"
)

// hostedMemberScript continues the deployment guide with the hosted member AS64502, its operator bo and its router lulea.
const hostedMemberScript = `
cat >federation/hosted1.toml <<END
hosted_directory = "hosted"
repository = $repository
$(sed -n '/^cache = /,/^]/p' as64500/ca.toml)
data_directory = "data/hosted1"
api_listen = "127.0.1.30:8443"
tls = { ca_file = "tls/hosted1/ca.pem", cert_file = "tls/hosted1/cert.pem", key_file = "tls/hosted1/key.pem" }
END
issue_hosting_credentials() { pathseal tls issue federation hosted-ca hosted1 --output federation/tls/hosted1; }
host_member() {
  pathseal federation host federation --asn 64502 --prefix 192.0.2.0/24 --server 127.0.1.30:8443 --operator bo "$@" |
    pathseal join - --directory bo
}
as_hosted() { pathseal "$@" --server 127.0.1.30:8443 --credentials bo; }
issue_hosting_credentials; start_daemon ca federation/hosted1
as_federation health --wait 1m --server 127.0.1.30:8443
host_member
as_hosted token create router lulea | pathseal join - --directory lulea --listen 127.0.4.1:1790 --api-listen 127.0.4.1:8443
start_daemon router lulea/router
wait_until has_output 'lulea .*active' as_hosted key list
`

func TestTLSRootIsNotRetiredWhileAJoinedHolderDependsOnIt(t *testing.T) {
	const finish = "pathseal federation replace-tls-root federation --finish"
	startGuideFederation(t).Run(strings.Replace(tlsFunctions, finish, "", 1) + `
join_viewer() { pathseal join "$(pathseal token create viewer $1 --json | jq -r .token)" --directory $1; }
for name in rejoined absent revoked; do join_viewer $name; done
cp -r absent previous

` + hostedMemberScript + `
replace_tls_root
issue_hosting_credentials
host_member --replace
pathseal health --wait 1m --server 127.0.2.1:8443
join_viewer rejoined
pathseal tls revoke as64500 viewer revoked

has_exit_code 1 ` + finish + ` 2>refusal.txt
has_output 'first: pathseal://as64500/viewer/absent, pathseal://as64502/router/lulea$' cat refusal.txt
has_output '^  pathseal://as64500/viewer/absent$' pathseal federation replace-tls-root federation
pathseal key list --credentials absent

cp -r federation copy
pathseal federation replace-tls-root copy --finish --force
join_viewer absent
as_hosted token create router lulea --replace | pathseal join - --directory lulea
` + finish + `
wait_until has_output 'remote error: tls' pathseal key list --credentials previous
for name in rejoined absent; do pathseal key list --credentials $name; done
as_hosted rollover start lulea --emergency --wait

# The command that follows a replacement starts no further one.
has_exit_code 2 pathseal federation replace-tls-root federation

# A join's ca.pem lacks the retired root, although no command has changed the hosted CA's files since.
count_certificates() { grep -c 'BEGIN CERTIFICATE' "$1"; }
as_hosted token create viewer late | pathseal join - --directory late
test "$(count_certificates late/ca.pem)" = "$(count_certificates federation/ca.pem)"
`)
}

func TestTLSRootIsNotRetiredBeforeAStandbyOrAMemberWithoutALogHasMoved(t *testing.T) {
	const finish = "pathseal federation replace-tls-root federation --finish"
	addStandby := labtest.ExtractScript(t, manualDirectory+"takeover.md", "Take over")
	startGuideFederation(t).Run(strings.Replace(tlsFunctions, finish, "", 1) + addStandby + `
wait_until has_output 'ca +standby' pathseal tls list
pathseal member request as64502 --asn 64502 --output as64502-request.json
pathseal federation certify federation as64502-request.json --asn 64502 --prefix 192.0.2.0/24 --output as64502-response.json
replace_tls_root
pathseal federation renew federation as64502-request.json --asn 64502 --output as64502-response.json
has_output 'first: pathseal://as64500/ca/standby, as64502 \(its CA lists no credentials' ` + finish + `

# The standby gets only its three files, and can still issue and revoke.
pathseal federation revoke federation --asn 64502
pathseal tls issue as64500 ca standby --output as64500-standby/tls/ca
wait_until has_output tls_authority_outdated pathseal health
cp as64500-standby/tls/ca/ca.pem as64500-standby
wait_until lacks_output tls_authority_outdated pathseal health
` + finish + `
pathseal ca takeover standby
stop_daemon as64500/ca
export PATHSEAL_SERVER=127.0.2.11:8443
wait_until pathseal token list
pathseal token create operator eve | pathseal join - --directory eve
pathseal tls revoke operator eve
is_refused eve 127.0.2.1:8443
`)
}

func TestHostedCADeliversAKeyAfterTheSignerOfItsLeaseIsRevoked(t *testing.T) {
	startGuideFederation(t).Run(tlsFunctions + hostedMemberScript + `
wait_until has_output '"standby_staged": true' as_hosted rollover status lulea --json
for index in 1 2 3 4 5; do
  pathseal tls revoke federation repo repo$index
  pathseal tls issue federation repo repo$index --output federation/tls/repo$index
done
as_federation health --wait 1m --server 127.0.1.1:8443,127.0.1.2:8443,127.0.1.3:8443,127.0.1.4:8443,127.0.1.5:8443
pathseal rollover start umea --emergency --wait # The caches then read the revocations.
timeout 30 pathseal rollover start lulea --wait --server 127.0.1.30:8443 --credentials bo
`)
}
