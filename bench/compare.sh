#!/usr/bin/env bash
# Runs Flink on heap and Switchyard in turn on the same cores. See bench/README.md.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! ${1:-} =~ ^[0-9][0-9,-]*$ || ! ${2:-3} =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: [EVENTS=60000000] $0 CORES [ROUNDS [OPTION OF switchyard bench]...]   such as: $0 0-31 3" >&2
  exit 2
fi
cores=$1 rounds=${2:-3} options=("${@:3}")
((${#options[@]})) || options=(--windows '10s,20s' --seconds 20)
export JOB_OPTS=${JOB_OPTS:--Dflink.parallelism.default=8}
command -v jq >/dev/null || { echo "$0 needs jq" >&2; exit 2; }

bench/flink/run.sh build
./switchyard --version >&2
taskset -cp "$cores" $$ >/dev/null
results=bench/flink/target/results.jsonl
: >"$results"

# Runs a command that prints one JSON object, and stops everything unless its totals were exact.
measure() {
  local system=$1 result
  shift
  if ! result=$("$@") || [ "$(jq .exact <<<"$result")" != true ]; then
    echo "$system failed, or its totals were not exact: $result" >&2
    exit 1
  fi
  jq -c --arg system "$system" '{system: $system} + .' <<<"$result" | tee -a "$results" >&2
}

for ((round = 0; round < rounds; round++)); do
  measure "Flink on heap" bench/flink/run.sh heap "${EVENTS:-60000000}"
  measure Switchyard ./switchyard bench --json "${options[@]}"
done

echo "Cores $cores, medians of $rounds, every total exact. Each run is in $results."
printf '%-17s %10s %18s %13s %17s\n' "" "M events/s" "CPU-s per million" range "Switchyard's = 1"
jq -rs '
  def median: sort | (.[length / 2 | floor] + .[(length - 1) / 2 | floor]) / 2;
  (map(select(.system == "Switchyard").cpu_s_per_million) | median) as $ours
  | group_by(.system)[]
  | map(.cpu_s_per_million) as $costs
  | [.[0].system, (map(.events_per_s) | median / 1e6), ($costs | median, min, max, median / $ours)]
  | @tsv' "$results" |
  LC_ALL=C awk -F '\t' '{ printf "%-17s %10.2f %18.2f %13s %17.1f\n", $1, $2, $3, sprintf("%.2f-%.2f", $4, $5), $6 }'
