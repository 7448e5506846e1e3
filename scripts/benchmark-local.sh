#!/usr/bin/env bash
# Starts a temporary local cluster, loads the generated corpus, runs the headline mixes with every
# answer checked, and stops the cluster. The last line holds the headline figures.
#
# With arguments, runs them as a command against the loaded cluster instead of the headline mixes:
#   scripts/benchmark-local.sh target/release/sealdex bench run --mix firm --rate 1000,10000
#
# Environment: SEALDEX_BIN (default: build the release binary), DOCUMENTS, SERVERS, GATEWAYS,
# DURATION (seconds for each mix), SEED, REPORT_DIRECTORY (keeps the JSON reports). Needs python3.
set -euo pipefail

if [[ -z ${SEALDEX_BIN:-} ]]; then
    repository=$(cd "$(dirname "$0")/.." && pwd)
    cargo build --release --quiet --manifest-path "$repository/Cargo.toml" --package sealdex
    SEALDEX_BIN=${CARGO_TARGET_DIR:-$repository/target}/release/sealdex
fi
data_directory=$(mktemp -d)
report_directory=${REPORT_DIRECTORY:-$data_directory/reports}
mkdir -p "$report_directory"
export SEALDEX_BIN SEALDEX_CLUSTER_DIR=$data_directory/cluster
unset SEALDEX_URL SEALDEX_API_KEY SEALDEX_CA_FILE

"$SEALDEX_BIN" local --data-dir "$SEALDEX_CLUSTER_DIR" --port 0 \
    --servers "${SERVERS:-5}" --gateways "${GATEWAYS:-1}" >"$data_directory/local.log" 2>&1 &
cluster_pid=$!

stop_cluster() {
    kill "$cluster_pid" 2>/dev/null || true
    wait "$cluster_pid" || true
    rm -rf "$data_directory"
}
trap stop_cluster EXIT

# Prints the Python expression $2 over `data`, the parsed JSON file $1.
query_json() {
    python3 -c "import json, sys; data = json.load(sys.stdin); print($2)" <"$1"
}

# Runs mix $1 with the remaining arguments.
run_mix() {
    "$SEALDEX_BIN" bench run --seed "${SEED:-1}" --duration "${DURATION:-10}" \
        --report "$report_directory/$1.json" --mix "$@"
}

# Prints the field with path $2 of the first step of mix $1.
get_figure() {
    query_json "$report_directory/$1.json" "round(data['steps'][0]$2, 2)"
}

until [[ -s $SEALDEX_CLUSTER_DIR/cluster.json ]]; do
    if ! kill -0 "$cluster_pid" 2>/dev/null; then
        cat "$data_directory/local.log" >&2
        exit 1
    fi
    sleep 0.1
done

"$SEALDEX_BIN" bench load --seed "${SEED:-1}" --documents "${DOCUMENTS:-1000000}" \
    --wait-for-merges --report "$report_directory/load.json"
if (($# > 0)); then
    "$@"
    exit
fi
run_mix firm --concurrency 256
run_mix common --concurrency 8
run_mix peak --rate 3000
echo "firm_per_cpu_second=$(get_figure firm "['searches_per_cpu_second']")" \
    "firm_per_second=$(get_figure firm "['searches_per_second']")" \
    "common_per_cpu_second=$(get_figure common "['searches_per_cpu_second']")" \
    "peak_search_p99_ms=$(get_figure peak "['measurements']['latencies']['search']['p99_ms']")" \
    "peak_update_p99_ms=$(get_figure peak "['measurements']['latencies']['update']['p99_ms']")"
