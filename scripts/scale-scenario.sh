#!/usr/bin/env bash
# Prints a scenario of journal/figures-scale.md for a started lab. Needs jq.
set -euo pipefail

usage="usage: $0 skew|storm LAB_DIRECTORY"
scenario_name=${1:?$usage}
lab_directory=${2:?$usage}

# Prints "ASN PREFIX" for about 1,000 prefixes, evenly spaced over the table.
list_churn_prefixes() {
	awk -v stride="$(jq '.prefix_count / 1000 | ceil' "$lab_directory/lab.json")" '
		NR % stride == 0 { count = split(FILENAME, parts, "/"); print substr(parts[count - 1], 3), $1 }
	' "$lab_directory"/networks/as*/prefixes.txt
}

list_churn_prefixes | jq --null-input --raw-input --compact-output --arg name "$scenario_name" --arg usage "$usage" \
	--slurpfile lab "$lab_directory/lab.json" --slurpfile keys <(pathseal lab keys "$lab_directory" --json) '
	def build_rollovers($suffix; $at): map({id: (. + $suffix), at: $at, type: "scheduled_rollover", router: .});

	# 6,000 updates a cycle. Each prefix is withdrawn, announced and then prepended, 20 updates apart.
	def build_churn($cycle_count):
		[inputs | split(" ")] as $rows
		| {id: "churn", at: 0, type: "route_churn", updates: [
			range($cycle_count * 2000) as $index | range(3) as $step
			| $rows[$index * 7919 % ($rows | length)] as [$asn, $prefix]
			| [(3 * $index + 20 * $step) / 6000, (if $step == 0 then "withdraw" else "announce" end),
				$prefix, ($asn | tonumber), (if $step == 2 then 1 else 0 end)]]};

	($keys[0] | map(.router)) as $routers
	| [$lab[0].nodes[] | select(.role == "cache") | .id | ltrimstr("cache:")] as $caches
	| {cycle_count: 3, stop_when_idle: true, events: (
		if $name == "skew" then
			# The early rollovers publish standby keys that the stale caches lack, so their repeats must wait.
			[build_churn(1.6), {id: "skew", at: 0, type: "cache_staleness", max_age: 1.5, duration: 1.6,
				caches: [$caches[range(0; $caches | length; 3)]]}]
			+ ($routers[50:60] | build_rollovers("-early"; 0.02) + build_rollovers("-repeat"; 0.1))
			+ ($routers[:50] | build_rollovers(""; 1.35))
		elif $name == "storm" then
			[build_churn(0.5)] + ($routers[:50] | build_rollovers(""; 0.02))
		else error($usage) end)}'
