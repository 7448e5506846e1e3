#!/usr/bin/env bash
# Starts a temporary local cluster, loads the generated corpus, runs the headline mixes with every
# answer checked, and stops the cluster. The last lines hold the headline figures.
#
# With arguments, runs them as a command against the loaded cluster instead of the headline mixes:
#   scripts/benchmark-local.sh target/release/sealdex bench run --mix firm --rate 1000,10000
#
# Environment: SEALDEX_BIN (default: build the release binary), DOCUMENTS, SERVERS, GATEWAYS,
# DURATION (whole seconds for each run; twice that for `peak` and the compaction), SEED,
# REPORT_DIRECTORY (keeps the JSON reports). Needs python3.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
if [[ -z ${SEALDEX_BIN:-} ]]; then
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

# Runs `bench run` for $2 seconds with the remaining arguments, and writes the report named $1.
run_benchmark() {
    "$SEALDEX_BIN" bench run --seed "${SEED:-1}" --report "$report_directory/$1.json" \
        --duration "${@:2}"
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
duration=${DURATION:-10}
run_benchmark firm "$duration" --mix firm --concurrency 256
run_benchmark common "$duration" --mix common --concurrency 8
run_benchmark quiet "$duration" --mix firm --rate 3000
run_benchmark commonest "$duration" --mix firm --rate 3000 --background commonest
# The deletes of `peak` make the compaction rewrite the whole index.
run_benchmark peak $((2 * duration)) --mix peak --rate 3000
run_benchmark compact $((2 * duration)) --mix firm --rate 3000 --background compact
run_benchmark multi "$duration" --mix firm --concurrency 256 --searches-per-request 32
run_benchmark import "$duration" --mix firm --rate 3000 --background import
run_benchmark batch "$duration" --mix firm --rate 3000 --background batch
"$repository/scripts/summarize_reports.py" "$report_directory"
