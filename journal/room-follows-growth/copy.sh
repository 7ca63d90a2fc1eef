#!/usr/bin/env bash
# What copying logs costs senders. Four nodes have a core each. After a minute of bulk, one is drained and undrained under a light load.
# usage: copy.sh SWITCHYARD FOLDER PORT FIRST_CORE [JAVA_OPTIONS]
set -euo pipefail
sy=$1 home=$2 port=$3 core=$4
mkdir "$home" && cd "$home"
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; sleep 1; rm -rf data?' EXIT
address() { echo "127.0.0.$(($1 + 1)):$((port + 10 * $1))"; }
settle() { timeout 90 sh -c "until $sy status --json 2>/dev/null | jq -e '.caught_up and ($1)' >/dev/null; do sleep 1; done"; }

founders=()
for n in 0 1 2 3; do founders+=("n$n=$(address $n)"); done
SWITCHYARD_TOKEN=$("$sy" init "${founders[@]}" --no-tls --windows 10s --lateness 10s --remember 10s --retain-log 1h 2>&1 | grep -o 'sy_[^ ]*' | head -1)
export SWITCHYARD_TOKEN SWITCHYARD_URL="http://$(address 1),http://$(address 2)"
for n in 0 1 2 3; do
  SWITCHYARD_JAVA_OPTS="-Xmx1500m ${5:-}" taskset -c $((core + n)) "$sy" node "${founders[n]}" --no-tls --data data$n --found >n$n.log 2>&1 &
  pids+=($!)
done
taskset -pc $((core + 4)),$((core + 5)) $$ >/dev/null
for _ in $(seq 40); do "$sy" confirm-time "$(date -u +%FT%TZ)" >/dev/null 2>&1 && break || sleep 1; done
settle true
"$sy" load --steps 200000,900000,900000,900000 --step-time 12s --rate 100000 --for 10m --tenants 300 --every 2s >load.log 2>&1 &
pids+=($!)
sleep 65
du -sm data0/logs/partition-* | xargs
for command in drain undrain; do
  echo "$(date -u +%T) $command"
  "$sy" $command n0 >/dev/null
  settle "$([ $command = drain ] && echo '.nodes[0].replicas == 0' || echo '.nodes[0].replicas >= 4')"
  echo "$(date -u +%T) done"
  sleep 6
done
tail -n +26 load.log | awk '{ print substr($1, 12, 8), $6 }' | xargs
