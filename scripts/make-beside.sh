#!/usr/bin/env bash
# Usage: make-beside.sh TARGET BACKGROUND_ARGUMENT...
# Makes TARGET, while a second make with the other arguments uses the CPU time that it leaves. Fails if either fails.
set -u
target=$1
shift

# Linux shares the CPU between sessions before it applies priorities, and each lab is a session. So the second
# make gets a session with the lowest priority. A refused change of priority costs only time.
# shellcheck disable=SC2016 # The inner shell expands them.
setsid bash -c '{ echo 19 >/proc/self/autogroup; chrt --idle --pid 0 $$; } 2>/dev/null; exec make --no-print-directory "$@"' make "$@" &
session_id=$!
trap 'kill -TERM -- "-$session_id"; exit 1' HUP INT TERM

make --no-print-directory "$target"
exit_code=$?

# Other programs on the machine must not starve the rest.
{
	echo 0 >"/proc/$session_id/autogroup"
	pgrep --session "$session_id" | xargs -n 1 chrt --all-tasks --other --pid 0
} 2>/dev/null
wait "$session_id" && exit "$exit_code"
