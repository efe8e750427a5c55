#!/usr/bin/env bash
# Builds static Linux archives and their checksums.
# Usage: scripts/release.sh OUTPUT_DIRECTORY [ARCHITECTURE...]   (default: amd64 arm64)
# VERSION overrides the version, which is otherwise taken from git.
set -euo pipefail

mkdir -p "${1:?usage: scripts/release.sh OUTPUT_DIRECTORY [ARCHITECTURE...]}"
output_directory=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
version=${VERSION:-$(git describe --tags --match 'v[0-9]*' --always --dirty)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

for architecture in ${*:-amd64 arm64}; do
  name=tenure-$version-linux-$architecture
  root=$staging_directory/$name
  mkdir -p "$root/systemd" "$root/scripts"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture \
    go build -trimpath -ldflags "-X main.version=$version" -o "$root/tenure" ./cmd/tenure
  for role in gateway metadata storage backend; do
    cp deploy/tenure-ROLE@.service "$root/systemd/tenure-$role@.service"
  done
  cp -r README.md CHANGELOG.md CONTRIBUTING.md docs journal deploy/monitoring "$root"
  cp scripts/*.py "$root/scripts"
  tar -C "$staging_directory" --owner=0 --group=0 --sort=name -czf "$output_directory/$name.tar.gz" "$name"
  echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
sha256sum "tenure-$version"-linux-*.tar.gz > SHA256SUMS
