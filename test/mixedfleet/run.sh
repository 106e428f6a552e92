#!/usr/bin/env bash
# Replaces shard workers that are built at the commit RELEASE by current ones.
set -euo pipefail
release=${1:?usage: test/mixedfleet/run.sh RELEASE}
cd "$(dirname "$0")/../.."

release_directory=$(mktemp -d)
trap 'rm -rf "$release_directory"' EXIT

git archive "$release" | tar -x -C "$release_directory"
cp -r test/mixedfleet/worker "$release_directory/worker"
go -C "$release_directory" build -trimpath -o previous-worker ./worker
go build -o "$release_directory/current-worker" ./test/mixedfleet/worker
go test ./test/mixedfleet -v -count=1 \
  -previous-worker "$release_directory/previous-worker" -current-worker "$release_directory/current-worker"
