#!/usr/bin/env bash
# The hosts around the member guide, each in a network namespace. This one is the federation's, and forwards nothing.
#
#   federation 198.18.0.1 --- 198.19.1.2 member 192.0.2.1 --- 192.0.2.2 neighbour 198.19.2.2 --- federation
# shellcheck disable=SC1090,SC1091,SC2016,SC2154
source functions.sh

ip link set lo up
ip route add local 198.18.0.0/16 dev lo
declare -A host_pids
run_on() { nsenter --target "${host_pids[$1]}" --net --mount --wd="$PWD" "${@:2}"; }
has_own_namespace() { [[ $(cat "/proc/$1/comm") == sleep ]]; }
create_host() {
	local name=$1 subnet=$2
	unshare --net --mount sleep infinity &
	host_pids[$name]=$!
	wait_until has_own_namespace $!
	ip link add "$name" type veth peer uplink netns $!
	ip address add "$subnet.1/24" dev "$name"
	ip link set "$name" up
	run_on "$name" sh -ec "ip link set lo up; ip address add $subnet.2/24 dev uplink; ip link set uplink up
		ip route add 198.18.0.0/16 via $subnet.1"
}
create_host member 198.19.1
create_host neighbour 198.19.2
run_on member ip link add exchange type veth peer exchange netns "${host_pids[neighbour]}"
run_on member sh -ec 'ip address add 192.0.2.1/24 dev exchange; ip link set exchange up'
run_on neighbour sh -ec 'ip address add 192.0.2.2/24 dev exchange; ip link set exchange up'

# AS64500 is hosted instead of running the deployment guide's CA. AS64501 runs its own, which its router joins.
source <(grep -vE 'as64500[ -]|^start_member 64500' federation.sh)
pathseal tls issue federation hosted-ca hosted1 --output federation/tls/hosted1
cat >federation/hosted1.toml <<END
hosted_directory = "hosted"
repository = $repository
data_directory = "data/hosted1"
api_listen = "198.18.1.30:8443"
tls = { ca_file = "ca.pem", cert_file = "tls/hosted1/cert.pem", key_file = "tls/hosted1/key.pem" }
$(sed -n '/^cache = /,/^]/p' as64501/ca.toml)
END
start_daemon ca federation/hosted1
pathseal health --wait 1m --server 198.18.1.30:8443,198.18.3.10:8443 --credentials federation/tls/operator
operator_token=$(pathseal federation host federation --asn 64500 --prefix 198.51.100.0/24 --operator anna --server 198.18.1.30:8443)
export operator_token

run_on neighbour pathseal join "$(pathseal token create router kiruna --server 198.18.3.10:8443 --credentials as64501/tls/operator)" \
	--directory neighbour --originate 203.0.113.0/24 --customer 64500@192.0.2.1
run_on neighbour pathseal router run --config neighbour/router.toml >neighbour/router.log 2>&1 &
show_route() { run_on neighbour pathseal route show kiruna 198.51.100.0/24 --server 127.0.0.1:8443 --credentials as64501/tls/operator "$@"; }

# The member's host has the package's user, and private copies of the directories that the guide writes to.
mkdir member
run_on member bash -ec '
	mount -t tmpfs -o mode=755 none /var/lib; mount -t tmpfs -o mode=755 none /etc
	install "$(command -v pathseal)" /var/lib/pathseal-binary
	echo "pathseal-router:x:999:999::/:/bin/false" >/etc/passwd; echo "127.0.0.1 localhost" >/etc/hosts
	install -d -o 998 -g 999 -m 0750 /etc/pathseal; install -d -o 999 -g 999 -m 0700 /var/lib/pathseal/router'
systemctl() {
	[[ $* == "enable --now pathseal-router" ]]
	local -a command
	read -ra command < <(sed -n 's/@ROLE@/router/g; s#^ExecStart=/usr/bin/pathseal#/var/lib/pathseal-binary#p' unit)
	setpriv --reuid 999 --regid 999 --clear-groups --inh-caps +net_bind_service --ambient-caps +net_bind_service \
		env --chdir / "${command[@]}" >member/router.log 2>&1 &
}
export -f systemctl

started_at=$(date +%s%3N)
run_on member env HOME=/var/lib/home bash -eux join.sh
wait_until has_output '\* valid' show_route
echo "from the first command to the signed route: $(($(date +%s%3N) - started_at)) ms"
run_on member env HOME=/var/lib/home bash -eux check.sh
wait_until has_output '"origin_state": "valid"' show_route --json
has_output '\* valid' show_route
