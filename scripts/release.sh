#!/usr/bin/env bash
# Builds a release archive for each target, and a Debian package for each Linux target.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY [OS/ARCHITECTURE...]]   (default: dist, scripts/targets.txt)
# Needs GNU tar, zip and dpkg-deb. Two builds of one commit with one toolchain are identical.
# DEBFULLNAME and DEBEMAIL name the maintainer of the packages.
set -euo pipefail
umask 022
repository="$(cd "$(dirname "$0")/.." && pwd)"

# Earlier toolchains have known vulnerabilities, and GOTOOLCHAIN=local ignores go.mod's toolchain line.
required_toolchain="$(sed -n 's/^toolchain //p' "$repository/go.mod")"
toolchain="$(go -C "$repository" env GOVERSION)"
if ! printf '%s\n' "$required_toolchain" "$toolchain" | sort --version-sort --check=quiet; then
  echo "The toolchain is $toolchain, but a release needs $required_toolchain or later." >&2
  exit 1
fi

mkdir -p "${1:-$repository/dist}"
output_directory="$(cd "${1:-$repository/dist}" && pwd)"
cd "$repository"
targets=("${@:2}")
if ((${#targets[@]} == 0)); then
  mapfile -t targets <scripts/targets.txt
fi

# A build that is not exactly at the release's tag also names its commit.
version="$(sed -n 's/^const Number = "\(.*\)"$/\1/p' internal/base/version/version.go)"
if [[ "$(git describe --tags --match "$version" --always --dirty)" != "$version" ]]; then
  version+="+$(git describe --exclude '*' --always --abbrev=12 --dirty)"
fi
SOURCE_DATE_EPOCH="$(git log -1 --format=%ct)"
export SOURCE_DATE_EPOCH TZ=UTC LC_ALL=C
staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT

# A Debian version starts with a digit, and sorts a pre-release or an untagged commit by a tilde.
get_debian_version() {
  sed -E "s/^v//; s/\+/~git$(date --date "@$SOURCE_DATE_EPOCH" +%Y%m%d%H%M%S)./; s/-(alpha|beta|rc)/~\1/; s/-/+/g" <<<"$version"
}

write_archive() {
  local name="$1" system="$2"
  cp -R LICENSE README.md CHANGELOG.md deploy docs "$staging_directory/$name/"
  find "$staging_directory/$name" -exec touch --date "@$SOURCE_DATE_EPOCH" {} +
  if [[ "$system" == windows ]]; then
    (cd "$staging_directory" && find "$name" | sort | zip -q -X -@ "$name.zip" && mv "$name.zip" "$output_directory/")
    files+=("$name.zip")
  else
    tar --create --sort=name --owner=0 --group=0 --numeric-owner --directory "$staging_directory" "$name" |
      gzip --no-name >"$output_directory/$name.tar.gz"
    files+=("$name.tar.gz")
  fi
}

write_debian_package() {
  local binary="$1" architecture="${2/%arm/armhf}" root="$staging_directory/debian-$2" name
  name="colonnade_$(get_debian_version)_$architecture.deb"
  install -D "$binary" "$root/usr/bin/colonnade"
  install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/colonnade.service
  install -D -m 644 -t "$root/usr/lib/sysctl.d" deploy/30-colonnade.conf
  install -D -m 644 -t "$root/usr/share/doc/colonnade" deploy/debian/copyright docs/*.md docs/*.png
  gzip -9 --no-name <CHANGELOG.md >"$root/usr/share/doc/colonnade/NEWS.gz"
  install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
  sed -e "s/@MAINTAINER@/${DEBFULLNAME:-Colonnade developers} <${DEBEMAIL:-colonnade@example.invalid}>/" \
    -e "s/@VERSION@/$(get_debian_version)/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$(($(stat --format %s "$binary") / 1024))/" \
    deploy/debian/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name" >/dev/null
  files+=("$name")
}

files=()
for target in "${targets[@]}"; do
  system="${target%/*}" architecture="${target#*/}"
  name="colonnade-$version-$system-$architecture"
  CGO_ENABLED=0 GOOS="$system" GOARCH="$architecture" GOARM=7 go build -trimpath \
    -ldflags "-s -w -X $(go list -m)/internal/base/version.release=$version" -o "$staging_directory/$name/" ./cmd/colonnade
  write_archive "$name" "$system"
  if [[ "$system" == linux ]]; then
    write_debian_package "$staging_directory/$name/colonnade" "$architecture"
  fi
done

cd "$output_directory"
sha256sum "${files[@]}" | tee SHA256SUMS
