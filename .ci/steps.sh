# shellcheck shell=bash disable=SC2154 # The script "run" sets output_directory and step.
# The steps of .ci/run. The function run_NAME is the step NAME, with "_" for "-".
set -euo pipefail

# shellcheck source=.ci/tools.sh
source .ci/tools.sh

# The tests of these packages use every core, and their results do not depend on the speed of the machine.
readonly deterministic_pattern='/internal/(core|clientcore|testing/sim|drill/checker|'\
'storage/(datadir|filestore|kv|pebblestore|raftlog))(/|$)'
# The tests of these packages saturate several cores or the disk with real replicas. All others mostly wait.
readonly saturating_pattern='/test/(failure/(connections|disk|gateway)|overload)(/|$)'
# The tests of this package need a control plane of Kubernetes.
readonly chart_pattern='/deploy/helm$'
# Each simulation runs on one goroutine, so the race detector can find nothing in it.
readonly simulation_pattern='/internal/testing/sim(/|$)'

core_count=$(nproc)
readonly core_count
# This many saturating packages, jobs of a real-time stage or scenarios of TestFlowControl run at once.
readonly heavy_job_count=$(((core_count + 7) / 8))
# This many of the packages that mostly wait run at once.
readonly waiting_package_count=${CONCURRENT_PACKAGE_COUNT:-$(((core_count + 1) / 2))}
# -short skips the tests that only drive other processes, which the race detector does not observe.
readonly race_flags=(-race -short)

# Tests that need a missing tool fail instead of being skipped.
export REQUIRE_TEST_PROGRAMS=1
# The property tests get the same inputs in every run of one commit. A plain "go test" draws new ones.
export RAPID_SEED=${RAPID_SEED:-1}

# Usage: run_in_modules PATHSPECS COMMAND...
# Runs the command in the directory of each go.mod file that matches one of the space-separated Git PATHSPECS.
run_in_modules() {
  local pathspecs module_file module_files
  read -ra pathspecs <<<"$1"
  module_files=$(git ls-files "${pathspecs[@]}")
  for module_file in $module_files; do
    (cd "$(dirname "$module_file")" && "${@:2}")
  done
}

run_in_all_modules() { run_in_modules 'go.mod */go.mod' "$@"; }

# Usage: run_go_test ARGUMENT...
# Records the output and duration of every test in a JSON file. The lint step runs vet.
run_go_test() {
  local event_file
  event_file=$(mktemp "$output_directory/$step-XXXX.json")
  gotestsum --format standard-quiet --hide-summary skipped --jsonfile "$event_file" -- \
    -vet off -count 1 -timeout 30m "$@"
}

# Usage: test_packages INCLUDED_PATTERN EXCLUDED_PATTERN FLAG...
# Tests the packages of the current module whose import paths match only the first regular expression.
test_packages() {
  local packages
  packages=$(go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' ./... |
    grep -E "$1" | grep -Ev "$2")
  # shellcheck disable=SC2086 # Each line is one argument.
  run_go_test "${@:3}" $packages
}

run_model() {
  require_debian_packages spin spin
  model/check.sh
}

# The seeds of one scenario run in parallel, and each could accumulate 3 GB of garbage.
run_flow_control() {
  GOMEMLIMIT=$((4 * heavy_job_count))GiB run_go_test -parallel "$heavy_job_count" -run TestFlowControl \
    ./internal/testing/sim -sim.flow-count 8
}

run_deterministic() { test_packages "$deterministic_pattern" '^$'; }

run_deterministic_race() { test_packages "$deterministic_pattern" "$simulation_pattern" "${race_flags[@]}"; }

# The simulation must catch each deliberate bug, and the production program must contain none.
run_sim_defects() { run_go_test -tags defects -run Defect ./internal/testing/sim ./internal/base/defect; }

run_lint() {
  require_go_program golangci-lint github.com/golangci/golangci-lint/v2/cmd/golangci-lint "$linter_version"
  require_debian_packages shellcheck shellcheck
  git ls-files -z .ci/run examples/java-worker/run '*.sh' | xargs -0 shellcheck --external-sources
  run_in_all_modules go mod tidy -diff
  run_in_all_modules go vet -tags install,defects ./...
  run_in_all_modules golangci-lint run --allow-parallel-runners --build-tags install ./...
}

# Usage: cross_compile OS ARCHITECTURE PACKAGE...
# Builds and vets the packages and their dependencies in this module. An overlay hides the tests, which need Linux.
cross_compile() (
  export GOOS=$1 GOARCH=$2 CGO_ENABLED=0
  shift 2
  go build "$@"
  overlay_file=$(mktemp)
  trap 'rm "$overlay_file"' EXIT
  printf '{"Replace": {%s}}' "$(find . -name '*_test.go' -printf '"%p": ""\n' | paste -sd,)" >"$overlay_file"
  go list -deps -f '{{if and .Module .Module.Main}}{{.ImportPath}}{{end}}' "$@" | xargs go vet -overlay "$overlay_file"
)

run_cross() {
  cross_compile darwin arm64 ./client/... ./cmd/lockcell
  cross_compile windows amd64 ./client/...
}

# Compiles and installs what the later stages need, so that they spend no time on it.
run_build() {
  go tool -n lockcell >/dev/null
  run_in_all_modules go list -deps -test -export ./... >/dev/null
  require_test_programs
  require_python_programs
  require_chart_programs
}

# Compiles with the other settings of the later stages. The tests of the upgrade and of the release use -trimpath.
run_build_variants() {
  run_in_all_modules go list -race -deps -test -export ./... >/dev/null
  go list -tags defects -deps -test -export ./internal/drill/command ./cmd/lockcell >/dev/null
  go list -trimpath -deps -export ./cmd/lockcell >/dev/null
  CGO_ENABLED=0 go list -trimpath -deps -export ./cmd/lockcell >/dev/null
}

# It checks a copy, because node_modules has Go files that the other steps would find.
run_node() (
  require_debian_packages 'node npm' nodejs npm
  copy_directory=$(mktemp -d)
  trap 'rm -r "$copy_directory"' EXIT
  cp examples/node-worker/*.{js,json} "$copy_directory"
  cd "$copy_directory"
  npm ci --ignore-scripts --no-audit --no-fund --include=dev --loglevel=error
  npm run --silent check
)

# The step "test" runs the Java tests, which need real cells.
run_java() {
  require_java_programs
  checkstyle -c clients/java/checkstyle.xml clients/java/src examples/java-worker
  clients/java/build.sh >/dev/null
}

# Usage: run_saturating FLAG...
run_saturating() {
  require_test_programs
  test_packages "$saturating_pattern" '^$' -p "$heavy_job_count" "$@"
}

run_saturating_race() { run_saturating "${race_flags[@]}"; }

# Usage: run_test FLAG...
run_test() {
  require_test_programs
  require_java_programs
  test_packages . "$deterministic_pattern|$saturating_pattern|$chart_pattern" -p "$waiting_package_count" "$@"
}

run_race() { run_test "${race_flags[@]}"; }

# Usage: run_modules FLAG...
run_modules() {
  require_test_programs
  run_in_modules '*/go.mod' test_packages . '^$' -p "$waiting_package_count" "$@"
}

run_modules_race() { run_modules "${race_flags[@]}"; }

run_python() {
  require_python_programs
  cd clients/python
  ruff check --config pyproject.toml . ../../examples/asyncio-worker
  ruff format --check --config pyproject.toml . ../../examples/asyncio-worker
  mypy
  pytest --quiet --durations 5 --junit-xml "$output_directory/python.xml"
}

# Only this step has the directory in its PATH, because the benchmark's tests would use its etcd.
run_chart() {
  require_chart_programs
  PATH=$tool_directory/kubernetes/bin:$PATH run_go_test ./deploy/helm
}

run_install() { run_go_test -tags install ./test/install; }

# The drill must catch two deliberate bugs in real processes.
run_drill_defects() { run_go_test -tags defects -run Defect ./internal/drill/command; }
