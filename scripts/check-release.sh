#!/usr/bin/env bash
# Runs the main job with two binaries that a user would have: the one in this
# machine's release archive, and the one that `go install` builds in a clone of HEAD.
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

tar -C "$work_directory" --strip-components=1 -xzf "$(scripts/release.sh "$work_directory/dist" "$(go env GOARCH)")"
git clone --quiet "file://$PWD" "$work_directory/clone"
GOBIN=$work_directory/installed go install -C "$work_directory/clone" ./cmd/tenure

for executable in "$work_directory/tenure" "$work_directory/installed/tenure"; do
  "$executable" --version
  TENURE_TEST_BINARY=$executable go test -count=1 ./test/operations -run 'TestUpKeeps|TestDeploy'
done
