#!/usr/bin/env bash
# Unpacks the programs of the interoperability suite into .tools/interop. The Debian packages are
# not installed, because several of them would start services that contact the Internet.
set -euo pipefail
cd "$(dirname "$0")/.."

programs=(bird2 frr rpki-client fort-validator stayrtr rtr-tools tshark wireshark-common openssl iproute2 pmacct)
output_directory=$PWD/.tools/interop
if [[ -f $output_directory/packages && $(<"$output_directory/packages") == "${programs[*]}" ]]; then
	exit 0
fi

if ((EUID == 0)); then
	apt-get update -qq
fi
libraries=$(apt-get install --simulate --no-install-recommends "${programs[@]}" | awk '$1 == "Inst" && $2 ~ /^lib/ { print $2 }')

download_directory=$(mktemp -d)
trap 'rm -rf "$download_directory"' EXIT
if ((EUID == 0)); then
	chown _apt "$download_directory"
fi
(cd "$download_directory" && xargs apt-get download -qq "${programs[@]}" <<<"$libraries")

rm -rf "$output_directory"
mkdir -p "$output_directory"
for package_file in "$download_directory"/*.deb; do
	dpkg -x "$package_file" "$output_directory"
done
echo "${programs[*]}" >"$output_directory/packages"
