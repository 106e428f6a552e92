#!/usr/bin/env bash
# Runs a drill on one large machine as if it were several: each of five replicas has its own cores and network
# namespace, and the workers have the remaining cores. It needs root and iproute2.
#
# Usage: [REPLICA_CORES=4] [PACKET_RATE=9000] bench/namespaces.sh BINARY SCRIPT [FLAG...]
# PACKET_RATE limits the packets that each replica sends in a second, with a queue of 200 ms.
set -euo pipefail

if [[ ! -v HAS_OWN_NAMESPACES ]]; then # The namespaces and every process in them end with this script.
  HAS_OWN_NAMESPACES=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi

readonly binary=$1 replica_cores=${REPLICA_CORES:-4} packet_rate=${PACKET_RATE:-0}
shift
# The token bucket counts bytes, so every packet is charged an overhead that is far larger than its size.
readonly packet_overhead_bytes=20000 mean_packet_bytes=300

directory=$(mktemp -d --tmpdir=/var/tmp)
trap 'rm -rf "$directory"' EXIT
(umask 077 && head -c 32 /dev/urandom | base64 >"$directory/token")

# Usage: start_agent ADDRESS CORES [WRAPPER...]
start_agent() {
  local address=$1 cores=$2
  shift 2
  "$@" taskset -c "$cores" "$binary" drill agent --listen "$address:7300" --token-file "$directory/token" --data-dir "$directory" >&2 &
  until (: <"/dev/tcp/$address/7300") 2>/dev/null; do
    kill -0 $!
    sleep 0.1
  done
}

mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link set lo up
ip link add bridge0 up type bridge
ip address add 10.0.0.100/24 dev bridge0
for index in {1..5}; do
  ip netns add "r$index"
  ip link add "r$index" up master bridge0 type veth peer eth0 netns "r$index"
  ip -n "r$index" address add "10.0.0.$index/24" dev eth0
  ip -n "r$index" link set eth0 up
  ip -n "r$index" link set lo up
  if ((packet_rate > 0)); then
    tc -n "r$index" qdisc add dev eth0 root stab overhead $packet_overhead_bytes \
      tbf rate "$((packet_rate * (packet_overhead_bytes + mean_packet_bytes) * 8))bit" burst 2000000 latency 200ms
  fi
  start_agent "10.0.0.$index" "$(((index - 1) * replica_cores))-$((index * replica_cores - 1))" ip netns exec "r$index"
done
start_agent 10.0.0.100 "$((5 * replica_cores))-$(($(nproc) - 1))"

printf '%s\n' "network nftables" "replica 10.0.0.{1..5}" "worker 10.0.0.100" >"$directory/inventory"
"$binary" drill run "$@" --inventory "$directory/inventory" --token-file "$directory/token"
