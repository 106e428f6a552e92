#!/usr/bin/env bash
# Replaces each outdated pod of a release's voters, one at a time and only while the cell does not depend on it.
# It fails after waiting TIMEOUT_SECONDS (default 900) for one step. It is safe to interrupt and to repeat.
set -euo pipefail
if (($# != 2)) || [[ ! ${TIMEOUT_SECONDS:-0} =~ ^(0|[1-9][0-9]*)$ ]]; then
  echo "usage: [TIMEOUT_SECONDS=INTEGER] $0 NAMESPACE RELEASE" >&2
  exit 2
fi
readonly namespace=$1 release=$2 timeout_seconds=${TIMEOUT_SECONDS:-900}
readonly selector=app.kubernetes.io/instance=$release,app.kubernetes.io/part-of=lockcell,app.kubernetes.io/component=voter

# Usage: wait_until FUNCTION ARGUMENT...
wait_until() {
  local deadline=$((SECONDS + timeout_seconds))
  until "$@"; do
    if ((SECONDS >= deadline)); then
      echo "$*: no success within TIMEOUT_SECONDS=$timeout_seconds; \"lockcell status\" shows the state of the cell" >&2
      exit 1
    fi
    sleep 0.5
  done
}

# Usage: get_fields KIND/NAME JSONPATH
get_fields() { kubectl get "$1" --namespace "$namespace" --ignore-not-found --output "jsonpath=$2"; }

# Usage: read_update_revision VOTER
# Sets update_revision, and fails until the controller has seen the latest template of the StatefulSet.
read_update_revision() {
  local generation observed_generation
  read -r generation observed_generation update_revision < <(get_fields "statefulset/$1" \
    '{.metadata.generation} {.status.observedGeneration} {.status.updateRevision}{"\n"}') &&
    [[ $generation == "$observed_generation" ]]
}

# Usage: read_pod VOTER
# Sets pod_uid, pod_revision and pod_readiness, and fails while the pod does not exist.
read_pod() {
  read -r pod_uid pod_revision pod_readiness < <(get_fields "pod/$1-0" \
    '{.metadata.uid} {.metadata.labels.controller-revision-hash} {.status.conditions[?(@.type=="Ready")].status}{"\n"}')
}

# Usage: is_standby VOTER
is_standby() {
  [[ $(kubectl exec --namespace "$namespace" "$1-0" -- lockcell status 2>/dev/null) =~ [[:space:]]$1\ +standby ]]
}

# Usage: evict_outdated_pod VOTER
# The disruption budget refuses the eviction while another voter is not ready. Kubernetes needs up to a minute to notice
# a lost node, so the cell is asked as well.
evict_outdated_pod() {
  read_pod "$1" || return
  [[ $pod_revision != "$update_revision" ]] || return 0
  if [[ $pod_readiness == True ]] && ! is_standby "$1"; then
    kubectl exec --namespace "$namespace" "$1-0" -- lockcell member check-stop "$1" >/dev/null || return
  fi
  kubectl create --raw "/api/v1/namespaces/$namespace/pods/$1-0/eviction" --filename - >/dev/null <<END
{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "$1-0"},
 "deleteOptions": {"preconditions": {"uid": "$pod_uid"}}}
END
}

# Usage: is_updated_and_ready VOTER
is_updated_and_ready() { read_pod "$1" && [[ $pod_revision == "$update_revision" && $pod_readiness == True ]]; }

# A voter that is not ready comes first, because the new template may be its repair.
voters=$(kubectl get statefulsets --namespace "$namespace" --selector "$selector" \
  --output 'jsonpath={range .items[*]}{.metadata.name} {.status.readyReplicas}{"\n"}{end}' | sort -s -n -k 2 | cut -d ' ' -f 1)
if [[ -z $voters ]]; then
  echo "the namespace $namespace has no voters of the release $release" >&2
  exit 1
fi
for voter in $voters; do
  wait_until read_update_revision "$voter"
  wait_until evict_outdated_pod "$voter"
  wait_until is_updated_and_ready "$voter"
  echo "$voter is updated and ready"
done
