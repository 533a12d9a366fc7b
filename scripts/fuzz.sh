#!/usr/bin/env bash
# Usage: scripts/fuzz.sh DURATION [PACKAGE...]
# Fuzzes every Fuzz target for DURATION with one worker each, FUZZ_JOBS targets
# (default 2) at a time. A failing input is saved under the package's testdata/fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."

export duration=${1:?usage: scripts/fuzz.sh DURATION [PACKAGE...]}
shift

fuzz_target() {
	local package=$1 target=$2 output
	if output=$(go test "$package" -run '^$' -fuzz "^$target\$" -fuzztime "$duration" -fuzzminimizetime 100x -parallel 1 2>&1); then
		echo "ok   $package $target $(grep -o 'execs: [0-9]*' <<<"$output" | tail -n 1)"
	else
		printf 'FAIL %s %s\n%s\n' "$package" "$target" "$(tail -n 40 <<<"$output")"
		return 1
	fi
}
export -f fuzz_target

# `go test -list` prints a package's targets and then "ok PACKAGE".
go test -list '^Fuzz' "${@:-./...}" |
	awk '/^Fuzz/ { targets[count++] = $1 } /^ok/ { for (i = 0; i < count; i++) print $2, targets[i]; count = 0 }' |
	xargs -r -n 2 -P "${FUZZ_JOBS:-2}" bash -c 'fuzz_target "$@"' fuzz_target
