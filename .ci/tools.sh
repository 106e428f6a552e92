# shellcheck shell=bash disable=SC2034 # The steps use the versions.
# Installs the programs that the steps of .ci/run need, if they are missing.
set -euo pipefail

readonly linter_version=v2.15.0
readonly test_runner_version=v1.13.0
readonly tool_directory=${XDG_CACHE_HOME:-$HOME/.cache}/lockcell-ci
export PATH=$tool_directory/bin:$tool_directory/python/bin:$PATH

# Usage: has_requirements 'COMMAND_OR_FILE...'
has_requirements() {
  local name
  for name in $1; do
    [[ $name == /* && -e $name ]] || command -v "$name" >/dev/null || return 1
  done
}

# Waits until no other step runs apt-get. The lock ends with the calling subshell.
lock_package_manager() {
  exec {lock_descriptor}>"$tool_directory/apt.lock"
  flock "$lock_descriptor"
}

# Usage: install_debian_packages PACKAGE...
install_debian_packages() {
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -qq --no-install-recommends "$@" >/dev/null
}

# Usage: require_debian_packages 'COMMAND_OR_FILE...' PACKAGE...
require_debian_packages() (
  lock_package_manager # Before the check, because a command exists before its installation is complete.
  has_requirements "$1" || install_debian_packages "${@:2}"
)

# Usage: require_debian_program PACKAGE PATH
# Copies the program at PATH out of a package whose installation would also start a server.
require_debian_program() (
  lock_package_manager
  if ! has_requirements "${2##*/}"; then
    install_debian_packages # It updates the package lists.
    mkdir -p "$tool_directory/$1"
    cd "$tool_directory/$1"
    apt-get download -qq "$1"
    dpkg --extract "$1"_*.deb .
    cp "$2" ../bin/
  fi
)

# Usage: require_go_program COMMAND PACKAGE VERSION
require_go_program() {
  if [[ $(go version -m "$tool_directory/bin/$1" 2>/dev/null | awk '$1 == "mod" { print $3 }') != "$3" ]]; then
    GOBIN=$tool_directory/bin go install "$2@$3"
  fi
}

require_test_programs() {
  require_debian_program prometheus usr/bin/promtool
  require_debian_packages 'chromium curl jq script pk12util openssl' chromium curl jq bsdutils libnss3-tools openssl
  require_debian_packages node nodejs
  require_debian_packages python3 python3
  require_debian_packages 'java unzip /usr/share/java/zookeeper.jar' default-jre-headless unzip libzookeeper-java
}

require_java_programs() {
  local plugins=(/usr/share/maven-repo/org/apache/maven/plugins/maven-{compiler,jar,resources,surefire}-plugin)
  local libraries=(/usr/share/java/{netty-codec-http2,gson,junit-jupiter-engine}.jar)
  require_debian_packages "javac mvn checkstyle ${plugins[*]} ${libraries[*]}" default-jdk-headless maven checkstyle \
    libmaven-{compiler,jar,resources}-plugin-java libsurefire-java libnetty-java libgoogle-gson-java junit5
}

require_python_programs() {
  require_debian_program nginx usr/sbin/nginx
  if has_requirements 'ruff mypy pytest'; then
    :
  elif has_requirements micromamba; then
    micromamba create --quiet --yes --prefix "$tool_directory/python" --channel conda-forge \
      python=3.11 pip setuptools wheel ruff mypy pytest
  else
    python3 -c 'import ensurepip' 2>/dev/null || (lock_package_manager && install_debian_packages python3-venv)
    python3 -m venv "$tool_directory/python"
    "$tool_directory/python/bin/pip" install --quiet setuptools wheel ruff mypy pytest
  fi
}

# Debian has neither Helm nor the control plane of Kubernetes.
require_chart_programs() {
  require_debian_packages 'bwrap openssl' bubblewrap openssl
  if ! PATH=$tool_directory/kubernetes/bin:$PATH has_requirements 'helm kubectl kube-apiserver etcd'; then
    micromamba create --quiet --yes --prefix "$tool_directory/kubernetes" --channel conda-forge \
      kubernetes-helm=4 kubernetes-server=1.34 kubernetes-client=1.34 etcd
  fi
}
