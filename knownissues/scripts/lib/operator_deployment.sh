# Additions to federation.sh for the operator's procedures. is_control is non-empty with the argument --control.
export CYCLE=${CYCLE:-5s}
. "$(dirname "${BASH_SOURCE[0]}")/federation.sh"
is_control=; [ "${1:-}" != --control ] || is_control=1
replica_servers=127.0.1.1:8443,127.0.1.2:8443,127.0.1.3:8443

run_on_replicas() { pathseal "$@" --server $replica_servers --credentials federation/tls/operator; }
terminate_daemon() { kill "$(cat "$1.pid")"; wait "$(cat "$1.pid")"; } 2>/dev/null
restart_daemon() { terminate_daemon "$2"; start_daemon "$1" "$2"; }
# shellcheck disable=SC2120 # The argument is optional.
format_time() { date -u -d "${1:-now}" +%FT%TZ; }
# get_active_ski ASN
get_active_ski() { run_as_$1 key list | awk '$4 == "active" { print $1 }'; }
# delete_ca_files DIRECTORY stops the CA and deletes the files that only its host has.
delete_ca_files() {
  stop_daemon $1/ca
  rm -rf $1/{ca.toml,rpki-key.pem,rpki-cert.pem,tls-authority.json,tls-published.pem,members,tls/ca,data/ca}
}
# restore_trust_anchor BACKUP_DIRECTORY
restore_trust_anchor() {
  delete_ca_files federation
  require_success pathseal ca restore $1 --config federation/ca.toml
  start_daemon ca federation/ca
  require_success run_as_federation health --wait 40s
  sleep 3
}
start_both_members() {
  start_member 64500 127.0.2 198.51.100.0/24 umea 64501 127.0.3.1
  start_member 64501 127.0.3 203.0.113.0/24 kiruna 64500 127.0.2.1
  require_success wait_until 60 has_output '\* valid' show_route_at_umea
}
# renew_member ASN ROUTER
renew_member() {
  require_success pathseal member request as$1 --asn $1 --output as$1-request.json
  require_success pathseal federation renew federation as$1-request.json --asn $1 --output as$1-response.json
  require_success pathseal member install as$1 as$1-response.json
  issue_credentials $1 $2
}
# renew_all_credentials follows "Replace the TLS root" in docs/key-replacement.md, between the first command and --finish.
renew_all_credentials() {
  local index
  for index in 1 2 3; do require_success pathseal tls issue federation repo repo$index --output federation/tls/repo$index; done
  require_success pathseal tls issue federation ca trust-anchor --output federation/tls/ca
  require_success pathseal tls issue federation operator noc --output federation/tls/operator
  renew_member 64500 umea
  renew_member 64501 kiruna
}
# report_result GOT EXPECTED prints the last line and exits with 0 if both are equal, and otherwise with 1.
report_result() { echo "got: $1; expected: $2"; exec 2>/dev/null; [ "$1" = "$2" ]; exit; }
# use_copied_ca_files gives each node the ca.pem that `tls issue` wrote for it, as on production hosts. Call it before the deployment starts.
use_copied_ca_files() {
  format_tls() { echo "tls = { ca_file = \"tls/$1/ca.pem\", cert_file = \"tls/$1/cert.pem\", key_file = \"tls/$1/key.pem\" }"; }
}
