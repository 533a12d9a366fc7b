# A federation of two members, built as in the deployment guide.
# Exit 1: fault present; 0: fault fixed; 2: setup failed. Needs root, and pathseal, jq, openssl, python3, ip and unshare on PATH.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -n -m bash "$0" "$@"
ip link set lo up
work_directory=$(mktemp -d); cd "$work_directory" || exit 2
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; [ -n "${KEEP_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cycle=${CYCLE:-3s}
repository='["127.0.1.1:8443", "127.0.1.2:8443", "127.0.1.3:8443"]'
require_success() { "$@" >last.log 2>&1 || { echo "setup failed: $*"; cat last.log; exit 2; }; }
start_daemon() { pathseal "$1" run --config "$2.toml" >>"$2.log" 2>&1 & echo $! >"$2.pid"; }
# The PID file can outlive its process, so only a running child is signalled.
stop_daemon() { local pid; pid=$(cat "$1.pid"); jobs -pr | grep -qx "$pid" && kill -KILL "$pid"; wait "$pid"; } 2>/dev/null
# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() { local deadline=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $deadline ] || return 1; sleep .2; done; }
has_output() { local pattern=$1; shift; "$@" 2>&1 | grep -qE -- "$pattern"; }
format_tls() { echo "tls = { ca_file = \"ca.pem\", cert_file = \"tls/$1/cert.pem\", key_file = \"tls/$1/key.pem\" }"; }
run_as_federation() { pathseal "$@" --server "${ANCHOR_SERVERS:-127.0.1.10:8443}" --credentials federation/tls/operator; }
run_as_64500() { pathseal "$@" --server "${SERVERS:-127.0.2.10:8443,127.0.2.20:8443,127.0.2.1:8443}" --credentials as64500/tls/operator; }
run_as_64501() { pathseal "$@" --server 127.0.3.10:8443,127.0.3.20:8443,127.0.3.1:8443 --credentials as64501/tls/operator; }
start_federation() {
  local host=${REPOSITORY_HOST:-rpki.example.net} index
  require_success pathseal federation init federation --repository "$host"
  require_success pathseal tls issue federation operator noc --output federation/tls/operator
  require_success pathseal tls issue federation ca trust-anchor --output federation/tls/ca
  for index in 1 2 3; do
    require_success pathseal tls issue federation repo repo$index --host "${host%:*}" --output federation/tls/repo$index
    cat >federation/repo$index.toml <<EOF
cycle = "$cycle"
data_directory = "data/repo$index"
api_listen = "127.0.1.$index:8443"
$(format_tls repo$index)
replica = [{ name = "repo1", address = "127.0.1.1:8443" }, { name = "repo2", address = "127.0.1.2:8443" }, { name = "repo3", address = "127.0.1.3:8443" }]
EOF
  done
  require_success pathseal repo init --config federation/repo1.toml --trust-anchor federation/rpki-cert.pem
  for index in 1 2 3; do start_daemon repo federation/repo$index; done
  cat >federation/ca.toml <<EOF
cycle = "$cycle"
trust_anchor = true
${ANCHOR_SETTINGS:-}
key_file = "rpki-key.pem"
certificate_file = "rpki-cert.pem"
members_directory = "members"
repository = $repository
data_directory = "data/ca"
api_listen = "127.0.1.10:8443"
$(format_tls ca)
EOF
  start_daemon ca federation/ca
  require_success run_as_federation health --wait 40s
}
issue_credentials() {
  require_success pathseal tls issue as$1 operator anna --output as$1/tls/operator
  require_success pathseal tls issue as$1 ca ca --output as$1/tls/ca
  require_success pathseal tls issue as$1 cache cache1 --output as$1/tls/cache1
  require_success pathseal tls issue as$1 router $2 --output as$1/tls/$2
}
# start_member ASN SUBNET PREFIX ROUTER PEER_ASN PEER_HOST
start_member() {
  local asn=$1 subnet=$2 prefix=$3 name=$4
  require_success pathseal member request as$asn --asn $asn --output as$asn-request.json
  require_success pathseal federation certify federation as$asn-request.json --asn $asn --prefix $prefix --output as$asn-response.json
  require_success pathseal member install as$asn as$asn-response.json
  issue_credentials $asn $name
  cat >as$asn/ca.toml <<EOF
cycle = "$cycle"
asn = $asn
${MEMBER_SETTINGS:-}
key_file = "rpki-key.pem"
certificate_file = "rpki-cert.pem"
repository = $repository
data_directory = "data/ca"
api_listen = "$subnet.10:8443"
$(format_tls ca)

[[roa]]
prefix = "$prefix"

[[router]]
name = "$name"
address = "$subnet.1:8443"
EOF
  cat >as$asn/cache1.toml <<EOF
cycle = "$cycle"
tal_file = "pathseal.tal"
repository = $repository
listen = "$subnet.20:3324"
tcp_listen = "$subnet.20:3323"
data_directory = "data/cache1"
api_listen = "$subnet.20:8443"
$(format_tls cache1)
EOF
  cat >as$asn/$name.toml <<EOF
cycle = "$cycle"
asn = $asn
router_id = "$subnet.1"
listen = "$subnet.1:1790"
bgpsec = true
originate = ["$prefix"]
data_directory = "data/$name"
api_listen = "$subnet.1:8443"
$(format_tls $name)

[[cache]]
address = "$subnet.20:3324"

[[peer]]
address = "$6:1790"
asn = $5
role = "peer"
EOF
  start_daemon router as$asn/$name; start_daemon ca as$asn/ca; start_daemon cache as$asn/cache1
}
show_route_at_umea() { SERVERS=127.0.2.1:8443 run_as_64500 route show umea 203.0.113.0/24; }
show_route_at_kiruna() { run_as_64501 route show kiruna 198.51.100.0/24; }
start_guide_deployment() {
  start_federation
  start_member 64500 127.0.2 198.51.100.0/24 umea 64501 127.0.3.1
  start_member 64501 127.0.3 203.0.113.0/24 kiruna 64500 127.0.2.1
  require_success wait_until 60 has_output '\* valid' show_route_at_umea
  require_success wait_until 60 has_output '\* valid' show_route_at_kiruna
}
# start_standby DIRECTORY SUBNET follows "Standby CAs" in docs/ca.md. The standby runs in DIRECTORY-standby on SUBNET.11.
start_standby() {
  require_success pathseal tls issue $1 ca standby --output $1/tls/standby
  mkdir $1-standby; tar -C $1 --exclude=./data --exclude='*.log' --exclude='*.pid' -c . | tar -C $1-standby -x
  sed -i "s/$2.10:8443/$2.11:8443/; s#tls/ca/#tls/standby/#g" $1-standby/ca.toml
  start_daemon ca $1-standby/ca
  require_success wait_until 20 has_output ' standby .* standby|standby +standby' pathseal ca status --server $2.11:8443 --credentials $1/tls/operator
}
# start_relay restarts the CA of AS64500 behind a TCP relay to the replicas. SIGSTOP to relay_pid cuts it off from them.
start_relay() {
  python3 - <<'EOF' &
import asyncio
async def copy_stream(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
    except OSError:
        pass
    writer.close()
async def relay_connection(reader, writer):
    upstream_reader, upstream_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 8443)
    await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer))
async def run_relay():
    await (await asyncio.start_server(relay_connection, ["127.0.1.1", "127.0.1.2", "127.0.1.3"], 9443)).serve_forever()
asyncio.run(run_relay())
EOF
  # shellcheck disable=SC2034 # Another file reads it.
  relay_pid=$!
  stop_daemon as64500/ca; sed -i '/^repository/s/:8443/:9443/g' as64500/ca.toml; start_daemon ca as64500/ca
  require_success run_as_64500 health --wait 30s
}
