#!/usr/bin/env bash
# Checks P3 while five replicas on this machine lose the writes that they have not fsynced.
# Usage, as root: scripts/power-loss.sh [xfs|ext4 [SECONDS [SEED]]]. Requires Go, curl, iproute2, xfsprogs and loop devices.
set -euo pipefail
if (($$ != 1)); then
	exec unshare --mount --net --pid --fork --mount-proc --kill-child bash "$0" "$@"
fi
cd "$(dirname "$0")/.."
ip link set lo up

file_system=${1:-xfs}
duration_seconds=${2:-190}
RANDOM=${3:-1}
directory=$(mktemp -d)
echo "the logs are in $directory"
go build -o "$directory/pathseal" ./cmd/pathseal
go test -c -o "$directory/repo.test" ./internal/repo
cd "$directory"
trap 'rm -f disk?.img pathseal repo.test' EXIT
test_flags=(-remote-directory cluster -remote-addresses "$(echo 127.0.0.{1..5}:7100 | tr ' ' ,)")
process_ids=()
loss_count=0
discard_count=0

start_replica() {
	./pathseal repo run --config "cluster/replica$1/repo.toml" 2>>"replica$1.log" &
	process_ids[$1]=$!
}

# Shuts down the file systems of the replicas at the given indexes without a flush, kills the processes, and mounts the disks again.
cut_power() {
	local index shutdown_ids=()
	for index; do
		mountpoint --quiet "cluster/replica$index"
		xfs_io -x -c shutdown "cluster/replica$index" &
		shutdown_ids+=($!)
	done
	wait "${shutdown_ids[@]}"
	for index; do
		{ kill -KILL "${process_ids[index]}" && wait "${process_ids[index]}"; } 2>/dev/null || true
		umount "cluster/replica$index"
		mount -o loop "disk$index.img" "cluster/replica$index"
		grep -qsx "$loss_count" "cluster/replica$index/unsynced" || discard_count=$((discard_count + 1))
	done
}

wait_until_serving() {
	local index deadline=$((SECONDS + 60))
	for index in {1..5}; do
		until curl --silent --fail --insecure --max-time 2 --output /dev/null "https://127.0.0.$index:7100/readyz"; do
			if ((SECONDS > deadline)); then
				echo "replica$((index - 1)) is not ready after 60 s" >&2
				exit 1
			fi
			sleep 0.2
		done
	done
}

./repo.test -test.run WriteRemoteCluster "${test_flags[@]}"
for index in {0..4}; do
	mv "cluster/replica$index" "settings$index"
	truncate --size 1G "disk$index.img"
	"mkfs.$file_system" -q "disk$index.img"
	mount --mkdir -o loop "disk$index.img" "cluster/replica$index"
	cp -a "settings$index/." "cluster/replica$index"
	sync --file-system "cluster/replica$index"
done
for index in {0..4}; do
	start_replica "$index"
done
wait_until_serving

./repo.test -test.v -test.run RemoteClusterKeeps "${test_flags[@]}" -remote-duration "${duration_seconds}s" &
test_id=$!
load_end=$((SECONDS + duration_seconds))
while ((SECONDS + 10 < load_end)); do
	sleep "$((1 + RANDOM % 4)).$((RANDOM % 10))"
	first_index=$((RANDOM % 5))
	minority=("$first_index" $(((first_index + 1 + RANDOM % 4) % 5)))
	indexes=({0..4})
	((RANDOM % 3 > 0)) || indexes=("${minority[@]}")
	loss_count=$((loss_count + ${#indexes[@]}))
	for index in "${indexes[@]}"; do
		echo "$loss_count" >>"cluster/replica$index/unsynced"
	done
	cut_power "${indexes[@]}"
	wiped=()
	((RANDOM % 3 > 0)) || wiped=("${minority[@]}")
	for index in "${wiped[@]}"; do
		rm -r "cluster/replica$index/data"
	done
	echo "power loss of replicas ${indexes[*]}; wiped: ${wiped[*]:-none}"
	for index in "${indexes[@]}"; do
		start_replica "$index"
	done
	wait_until_serving
done
wait "$test_id"
echo "$discard_count of $loss_count power losses discarded an unsynced write"
((discard_count > 0))
