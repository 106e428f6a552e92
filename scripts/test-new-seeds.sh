#!/usr/bin/env bash
# Runs the randomized tests with seeds that CI does not use.
# Usage: test-new-seeds.sh [COUNT [FIRST_SEED]]. COUNT is the number of random simulations, 1000 by default.
set -euo pipefail
cd "$(dirname "$0")/.."

seed_count=${1:-1000}
first_seed=${2:-$((RANDOM * 32768 + RANDOM + 1))}
if [[ ! "$seed_count $first_seed" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]]; then
  echo "COUNT is '$seed_count' and FIRST_SEED is '$first_seed', expected positive integers" >&2
  exit 2
fi
echo "To repeat this run: scripts/test-new-seeds.sh $seed_count $first_seed"

exit_status=0
go test -timeout 0 -run . ./internal/testing/sim -sim.first "$first_seed" -sim.count "$seed_count" || exit_status=1
go test ./internal/clientcore -fleet.seed "$first_seed" || exit_status=1
go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/pgregory.net\/rapid/ { print $1 }' |
  RAPID_SEED=$first_seed xargs go test -count 1 || exit_status=1
exit "$exit_status"
