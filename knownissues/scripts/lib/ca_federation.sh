# Additions to federation.sh. With the argument --control, is_control succeeds.
library_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
CYCLE=${CYCLE:-5s}
. "$(dirname "${BASH_SOURCE[0]}")/federation.sh"
script_argument=${1:-}
is_control() { [ "$script_argument" = --control ]; }
log_message() { printf '%4ds %s\n' $SECONDS "$*"; }
# recertify_member ASN FLAG... runs "federation certify --replace" with the given resources.
recertify_member() {
  local asn=$1; shift
  require_success pathseal member request as$asn --asn $asn --output as$asn-request.json
  require_success pathseal federation certify federation as$asn-request.json --asn $asn --replace "$@" --output as$asn-response.json
}
install_certificate() { require_success pathseal member install as$1 as$1-response.json; }
# start_extra_router MEMBER_ASN SUBNET HOST_INDEX NAME ROUTER_ASN starts a signing router without peers. It does not enrol it.
start_extra_router() {
  require_success pathseal tls issue as$1 router $4 --output as$1/tls/$4
  cat >as$1/$4.toml <<EOT
cycle = "$cycle"
asn = $5
router_id = "$2.$3"
listen = "$2.$3:1790"
bgpsec = true
data_directory = "data/$4"
api_listen = "$2.$3:8443"
$(format_tls $4)

[[cache]]
address = "$2.20:3324"
EOT
  start_daemon router as$1/$4
}
# shellcheck disable=SC2120 # The argument is optional.
reload_ca_of_64500() { SERVERS=${1:-127.0.2.10:8443} require_success run_as_64500 config reload ca; }
# get_active_ski ROUTER prints the active key of a router of AS64500.
get_active_ski() { run_as_64500 key list --json | jq -r --arg router "$1" '.[] | select(.router == $router and .state == "active") | .ski'; }
# The shell's reports of killed daemons must not follow the script's last line.
trap 'exec 2>/dev/null; kill -KILL $(jobs -pr) $(jobs -ps); wait; [ -n "${KEEP_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
# stop_daemon signals only a live child of this shell, because the PID of an ended daemon can be reused.
stop_daemon() {
  local pid; pid=$(cat "$1.pid")
  if [ "$(ps -o ppid= -p "$pid" | tr -d ' ')" = $$ ]; then kill -KILL "$pid"; wait "$pid"; fi
} 2>/dev/null
# start_observer EXPECTED_SIGNED_COUNT attaches a recording BGPsec customer to kiruna. It logs each loss to observer.log.
start_observer() {
  python3 -B "$library_directory/ca_observer.py" as64501/kiruna.toml 127.0.3.1:1790 >>observer.log 2>&1 &
  require_success wait_until 10 grep -q mock as64501/kiruna.toml
  require_success pathseal config reload router --server 127.0.3.1:8443 --credentials as64501/tls/operator
  require_success wait_until 40 grep -qx "$1" observer-count
  sleep 1; : >observer.log
}
