#!/usr/bin/env bash
# Verifies each model exhaustively, and requires a counterexample with each rule removed.
# Usage: check.sh [PATTERN]. PATTERN is a regular expression that selects checks by name.
# With SHOW_TRAIL=1 it prints the steps of each counterexample. Requires spin and a C compiler.
set -euo pipefail
model_directory=$(cd "$(dirname "$0")" && pwd)
name_pattern=${1:-.}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# run_spin NAME EXPECTED MODEL REMOVED_RULE BOUND=VALUE...
run_spin() {
  local name=$1 expected=$2 model=$3 removed_rule=$4 rule actual=incomplete
  local definitions=("${@:5}")
  mkdir -p "$work_directory/$name" && cd "$work_directory/$name"
  cp "$model_directory/$model" "$model_directory/common.h" .
  while read -r rule; do
    definitions+=("$rule=$([[ $rule == "RULE_$removed_rule" ]] && echo 0 || echo 1)")
  done < <(grep -oE 'RULE_[A-Z_]+' "$model" | sort -u)
  spin "${definitions[@]/#/-D}" -a "$model"
  cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=2048 -o pan pan.c
  ./pan -E -n -m1000000 -w22 >output
  if grep -q '^pan:.*assertion violated' output && ! grep -q 'invalid array index' output; then
    actual=violated
  elif grep -q 'errors: 0' output && ! grep -qE 'Search not completed|too small' output; then
    actual=verified
  fi
  printf '%-58s %-10s %9s states\n' "$name" "$actual" "$(awk '/states, stored/ { print $1 }' output)"
  if [[ $actual == violated && -n ${SHOW_TRAIL:-} ]]; then
    spin "${definitions[@]/#/-D}" -t -p "$model"
  fi
  [[ $actual == "$expected" ]] && touch passed
}

started_names=()

# start_spin runs run_spin in the background, on at most one job per core.
start_spin() {
  [[ $1 =~ $name_pattern ]] || return 0
  while (($(jobs -pr | wc -l) >= $(nproc))); do wait -n || true; done
  started_names+=("$1")
  run_spin "$@" &
}

# check_model NAME MODEL 'RULE...' BOUND=VALUE...
check_model() {
  local rule
  start_spin "$1" verified "$2" '' "${@:4}"
  for rule in $3; do
    start_spin "$1-without-$rule" violated "$2" "$rule" "${@:4}"
  done
}

# shellcheck source=model/checks.sh
source "$model_directory/checks.sh"
wait

exit_status=$((${#started_names[@]} == 0))
for name in "${started_names[@]}"; do
  if [[ ! -e $work_directory/$name/passed ]]; then
    echo "FAILED: $name" >&2
    exit_status=1
  fi
done
exit "$exit_status"
