#!/usr/bin/env bash
# Usage: [VERSION=1.2.3] packaging/build.sh OUTPUT_DIRECTORY
# Builds a static archive and a Debian package for amd64 and arm64.
set -euo pipefail
umask 022
mkdir -p "${1:?usage: packaging/build.sh OUTPUT_DIRECTORY}"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

get_version() {
	local tag
	if tag=$(git describe --tags --match 'v[0-9]*' 2>/dev/null); then
		echo "${tag#v}" | tr - +
	else
		echo "0.5.0~git$(git rev-list --count HEAD).$(git rev-parse --short HEAD)"
	fi
}

version=${VERSION:-$(get_version)}
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH CGO_ENABLED=0
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/root

install_completion() {
	local shell=$1 path=$root/usr/share/$2
	mkdir -p "$(dirname "$path")"
	go run -trimpath ./cmd/pathseal completion "$shell" >"$path"
}

install_unit() {
	local role=$1 capabilities=$2 writable_paths=${3:-} devices=${4:-PrivateDevices=yes}
	sed -e "s/@ROLE@/$role/g" -e "s/@CAPABILITIES@/$capabilities/" -e "s,@WRITABLE_PATHS@,$writable_paths," \
		-e "s,@DEVICES@,$devices," packaging/pathseal.service.in >"$root/usr/lib/systemd/system/pathseal-$role.service"
}

mkdir -p "$root"/{DEBIAN,usr/bin,usr/lib/systemd/system,usr/share/doc/pathseal}
install_completion bash bash-completion/completions/pathseal
install_completion zsh zsh/vendor-completions/_pathseal
install_completion fish fish/vendor_completions.d/pathseal.fish
install_unit router 'CAP_NET_BIND_SERVICE CAP_NET_ADMIN'
install_unit ca CAP_NET_BIND_SERVICE /etc/pathseal 'DevicePolicy=closed\nDeviceAllow=/dev/tpmrm0 rw'
for role in cache repo; do
	install_unit "$role" CAP_NET_BIND_SERVICE
done
cp -r --parents README.md CHANGELOG.md docs knownissues/README.md "$root/usr/share/doc/pathseal/"
cp LICENSE "$root/usr/share/doc/pathseal/copyright"

for architecture in amd64 arm64; do
	name=pathseal_${version}_$architecture
	GOOS=linux GOARCH=$architecture go build -trimpath -o "$root/usr/bin/pathseal" \
		-ldflags "-s -w -X pathseal.example/pathseal/internal/node/daemon.version=$version" ./cmd/pathseal
	tar -czf "$output_directory/$name.tar.gz" -C "$root" --transform "s/^usr/$name/" \
		--sort=name --owner=0 --group=0 --mtime="@$SOURCE_DATE_EPOCH" usr
	sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" \
		-e "s/@INSTALLED_SIZE@/$(du -sk --apparent-size "$root/usr" | cut -f1)/" packaging/debian/control.in >"$root/DEBIAN/control"
	install -m 0755 packaging/debian/{postinst,prerm} "$root/DEBIAN/"
	dpkg-deb --root-owner-group --build "$root" "$output_directory/$name.deb"
done

cd "$output_directory"
sha256sum "pathseal_${version}_"* >SHA256SUMS
