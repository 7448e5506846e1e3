#!/usr/bin/env bash
# Runs the `archive` mix against one plaintext OpenSearch node that stores and indexes the texts.
# Arguments go to scripts/benchmark_archive.py. README.md has the settings and the variables.
set -euo pipefail

node_count=1
heap_size=${HEAP_SIZE:-16g}
export HAS_TEXT=1
source "$(dirname "$0")/start-nodes.sh"

call_node PUT files --data '{
    "settings": {
        "number_of_shards": '"${SHARDS:-1}"', "number_of_replicas": 0, "refresh_interval": "-1",
        "max_refresh_listeners": 100000, "search.concurrent_segment_search.mode": "none",
        "queries.cache.enabled": '"${QUERY_CACHE:-true}"'
    },
    "mappings": {"properties": {
        "id": {"type": "keyword", "index": false},
        "keywords": {"type": "keyword", "doc_values": false},
        "text": {"type": "text"},
        "client": {"type": "keyword", "index": false, "eager_global_ordinals": true},
        "type": {"type": "keyword", "index": false, "eager_global_ordinals": true},
        "year": {"type": "keyword", "index": false, "eager_global_ordinals": true}
    }}
}'
report_directory=${REPORT_DIRECTORY:-$directory}
corpus=(--seed "${SEED:-1}" --documents "${DOCUMENTS:-1000000}")
"$SEALDEX_BIN" bench load --archive "${corpus[@]}" --streams-per-gateway 16 --documents-per-request 2000 \
    --wait-for-merges --report "$report_directory/import.json"
call_node PUT files/_settings --data '{"refresh_interval": "1s"}'
call_node POST files/_flush
call_node POST files/_refresh
# The JIT compiler needs this before the measurement.
"$SEALDEX_BIN" bench run --mix archive --seed 0 --concurrency 16 --update-rate 0 --duration 20 \
    --ranked-fraction 0.5 --check-fraction 0.01 >/dev/null
"$experiment/../../scripts/benchmark_archive.py" --attach --binary "$SEALDEX_BIN" "${corpus[@]}" \
    --report-directory "$report_directory" "$@"
