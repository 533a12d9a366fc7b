package cli

import "testing"

// tlsFunctions continue the deployment guide.
const tlsFunctions = `
as_federation() { pathseal "$@" --credentials federation/tls/operator; }
# is_refused CREDENTIALS SERVER... requires each server to refuse the credentials, and to accept current ones.
is_refused() {
  local credentials=$1 server; shift
  for server; do
    wait_until has_output 'remote error: tls' pathseal health --server $server --credentials $credentials
    wait_until as_federation health --server $server --json --wait 1s
  done
}
member_nodes='127.0.2.10:8443 127.0.2.20:8443 127.0.2.1:8443'
replace_tls_root() {
  pathseal federation replace-tls-root federation
  for index in 1 2 3 4 5; do pathseal tls issue federation repo repo$index --output federation/tls/repo$index; done
  for index in 1 2; do pathseal tls issue federation cache cache$index --output federation/tls/cache$index; done
  pathseal tls issue federation ca trust-anchor --output federation/tls/ca
  pathseal tls issue federation operator noc --output federation/tls/operator
  for member in 64500/umea 64501/kiruna; do
    local asn=${member%/*}
    pathseal federation renew federation as$asn-request.json --asn $asn --output as$asn-response.json
    pathseal member install as$asn as$asn-response.json
    for holder in operator/anna/operator ca/ca/ca cache/cache1/cache1 router/${member#*/}/${member#*/}; do
      IFS=/ read -r role name directory <<<$holder
      pathseal tls issue as$asn $role $name --output as$asn/tls/$directory
    done
  done
  pathseal federation replace-tls-root federation --finish
}
`

func TestCredentialsRevokedOnAStandbyAreRefusedByEveryDaemon(t *testing.T) {
	startGuideFederation(t).Run(tlsFunctions + `
pathseal tls issue as64500 operator bertil --output first-credentials
mkdir standby; cp -r as64500/{*.pem,*.json,ca.toml,tls} standby
pathseal tls issue standby ca standby --output standby/tls/ca-standby
sed -i 's/127.0.2.10/127.0.2.11/; s#tls/ca/#tls/ca-standby/#g' standby/ca.toml
pathseal tls issue as64500 operator bertil --output leaked-credentials
pathseal key list --credentials leaked-credentials
start_daemon ca standby/ca
pathseal tls revoke standby operator bertil
for credentials in first-credentials leaked-credentials; do is_refused $credentials 127.0.2.11:8443 $member_nodes 127.0.1.3:8443; done

# The other host learns of the revocation, and issues credentials that it does not cover.
wait_until test -s as64500/tls-published.pem
pathseal tls issue as64500 operator bertil --output new-credentials
pathseal health --credentials new-credentials

stop_daemon standby/ca
has_exit_code 1 pathseal tls revoke standby operator anna --wait 1s
pathseal health
start_daemon ca standby/ca
is_refused as64500/tls/operator $member_nodes
`)
}

func TestCopyOverTheCAFileRestoresNoRevokedCredentials(t *testing.T) {
	startGuideFederation(t).Run(tlsFunctions + `
pathseal tls issue as64500 operator bertil --output leaked-credentials
pathseal tls revoke as64500 operator bertil
is_refused leaked-credentials $member_nodes
cp federation/ca.pem as64500/ca.pem
# The caches stay down, so the restarted router has only its own disk.
stop_daemon federation/cache1; stop_daemon federation/cache2
stop_daemon as64500/cache1; stop_daemon as64500/umea; start_daemon router as64500/umea
stop_daemon as64500/ca; start_daemon ca as64500/ca
is_refused leaked-credentials 127.0.2.10:8443 127.0.2.1:8443
`)
}

func TestRetiredTLSRootDoesNotReturnWithALaterIssue(t *testing.T) {
	startGuideFederation(t).Run(tlsFunctions + `
# A leaked backup names its own successor of the root, and publishes it.
cp federation/ca.pem first-root.pem
pathseal ca backup backup --config federation/ca.toml
pathseal ca restore backup --config leaked/ca.toml
sed -i s/127.0.1.10:8443/127.0.1.11:8443/ leaked/ca.toml
pathseal federation replace-tls-root leaked
pathseal tls issue leaked operator intruder --output leaked-credentials
start_daemon ca leaked/ca
wait_until as_federation ca takeover --server 127.0.1.11:8443
wait_until has_output tls_root_replaced as_federation health --server 127.0.1.1:8443
stop_daemon as64500/ca; start_daemon ca as64500/ca # It reads the trust material at once.
wait_until has_output tls_root_replaced pathseal health --server 127.0.2.10:8443
stop_daemon leaked/ca
wait_until as_federation ca takeover --server 127.0.1.10:8443
pathseal key list --credentials leaked-credentials

replace_tls_root
cp federation/ca.pem as64500/ca.pem
cat federation/ca.pem >>leaked-credentials/ca.pem
is_refused leaked-credentials $member_nodes 127.0.1.3:8443
pathseal tls issue as64500 router umea --output as64500/tls/umea
has_exit_code 1 grep -F -- "$(tail -n 3 first-root.pem | head -n 1)" as64500/ca.pem as64500/tls/umea/ca.pem
for node in ca/ca cache/cache1 router/umea; do stop_daemon as64500/${node#*/}; start_daemon ${node%/*} as64500/${node#*/}; done
is_refused leaked-credentials $member_nodes
`)
}
