#!/usr/bin/env bash
# Fails if `go generate` changes a Go or assembly file, or a page of the manual.
set -euo pipefail
cd "$(dirname "$0")/.."

hash_sources() {
	find cmd internal docs \( -name '*.go' -o -name '*.s' -o -name '*.md' \) -print0 | sort -z | xargs -0 sha256sum
}

expected=$(hash_sources)
go generate ./...
if ! diff <(echo "$expected") <(hash_sources); then
	echo "generated files were out of date: commit the output of 'go generate ./...'" >&2
	exit 1
fi
