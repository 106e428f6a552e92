#!/usr/bin/env bash
# Runs the audit with SEED and, at the same time, with SEED+1 as an upgrade under load from the commit RELEASE,
# and with SEED+2 for shard groups.
set -euo pipefail
usage="usage: test/audit/run.sh RELEASE SEED"
release=${1:?$usage}
seed=${2:?$usage}
cd "$(dirname "$0")/../.."

release_directory=$(mktemp -d)
trap 'rm -rf "$release_directory"' EXIT

run_audit() {
  go test ./test/audit -v -count=1 -run TestPromises "$@"
}

run_upgrade_audit() {
  git archive "$release" | tar -x -C "$release_directory"
  go -C "$release_directory" build -trimpath -o lockcell ./cmd/lockcell
  go -C "$release_directory" test -trimpath -c -o audit.test ./test/audit
  run_audit -audit.seed $((seed + 1)) -audit.duration 30s \
    -audit.previous-binary "$release_directory/lockcell" -audit.previous-worker "$release_directory/audit.test"
}

run_upgrade_audit >"$release_directory/upgrade.log" 2>&1 &
upgrade_pid=$!
go test ./test/audit -v -count=1 -run TestShardGroups -audit.seed $((seed + 2)) -audit.phases 4 >"$release_directory/groups.log" 2>&1 &
groups_pid=$!
exit_code=0
run_audit -audit.seed "$seed" -audit.duration 120s || exit_code=1
wait "$upgrade_pid" || exit_code=1
wait "$groups_pid" || exit_code=1
cat "$release_directory/upgrade.log" "$release_directory/groups.log"
exit "$exit_code"
