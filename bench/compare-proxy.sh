#!/usr/bin/env bash
# Usage: compare-proxy.sh BINARY gateway|proxy [FRONT_COUNT] [WORKERS] [LOAD]
#
# Runs the reference load on this machine through gateway-only members or through proxies, and prints the
# cores that each process used. Each process of the cell gets four threads. Needs jq.
set -euo pipefail
binary=$(realpath "$1") mode=$2 front_count=${3:-4} workers=${4:-6000} load=${5:-5}
base_port=${BASE_PORT:-24400}
directory=$(mktemp -d)
cd "$directory"
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT

"$binary" cert create-ca >/dev/null
for name in r{1..5} $(seq -f g%g "$front_count"); do "$binary" cert issue "$name" --role replica --hosts 127.0.0.1 >/dev/null; done
"$binary" cert issue admin --role operator >/dev/null
"$binary" cert issue prototype-proxy --role operator >/dev/null
"$binary" cert issue worker >/dev/null

format_address() { echo "127.0.0.1:$((base_port + $1))"; }
administer() { "$binary" "$@" --endpoints "$replicas" --tls-ca certs/ca.crt --tls-cert certs/admin.crt --tls-key certs/admin.key; }
declare -A process_ids
start_member() { # NAME NUMBER PEERS
  GOMAXPROCS=4 "$binary" serve --name "$1" --data-dir "$1" --peers "$3" --listen-client "$(format_address "$2")" \
    --listen-http "$(format_address $((100 + $2)))" --tls-ca certs/ca.crt --tls-cert "certs/$1.crt" --tls-key "certs/$1.key" 2>"$1.log" &
  process_ids[$1]=$!
}

peers='' replicas='' fronts=''
for number in {1..5}; do
  peers+=${peers:+,}r$number=$(format_address $((200 + number)))
  replicas+=${replicas:+,}$(format_address "$number")
done
for number in {1..5}; do start_member "r$number" "$number" "$peers"; done
administer init >/dev/null
administer acl set /drill worker read,write,lock >/dev/null
for number in $(seq "$front_count"); do
  address=$(format_address $((10 + number))) peer_address=$(format_address $((210 + number)))
  fronts+=${fronts:+,}$address
  if [ "$mode" = gateway ]; then
    start_member "g$number" $((10 + number)) "$peers,g$number=$peer_address"
    administer member add "g$number" "$peer_address" --gateway-only >/dev/null
  else
    GOMAXPROCS=4 "$binary" proxy --listen "$address" --replicas "$replicas" --ca certs/ca.crt \
      --server-cert "certs/g$number.crt" --server-key "certs/g$number.key" \
      --link-cert certs/prototype-proxy.crt --link-key certs/prototype-proxy.key &
    process_ids[g$number]=$!
  fi
done
sleep 1

cat >load.drill <<END
preloadfiles $((workers * 1000000 / 6000))
spawn dispatch $workers load=$load warmup=5000
wait 5000
starttimer steady
wait 15000
stoptimer steady
END
read_cpu_ticks() { for name in "${!process_ids[@]}"; do awk -v name="$name" '{print name, $14 + $15}' "/proc/${process_ids[$name]}/stat"; done | sort; }
"$binary" drill run load.drill --output-dir out --existing-cell "$fronts" \
  --tls-ca certs/ca.crt --tls-cert certs/worker.crt --tls-key certs/worker.key | while read -r line; do
  case $line in
    *'> starttimer'*) read_cpu_ticks >before ;;
    *'> stoptimer'*) read_cpu_ticks >after ;;
    *error* | PASSED* | FAILED* | INCONCLUSIVE*) echo "$line" ;;
  esac
done
join before after | awk -v ticks="$((15 * $(getconf CLK_TCK)))" '{printf "%s %.2f  ", $1, ($3 - $2) / ticks} END {print "cores"}'
jq -c '{generator_cpu, reconnects} + (.timers.steady | {operations, throughput_per_second, latency_ms, generator_lag_ms})' out/report.json
