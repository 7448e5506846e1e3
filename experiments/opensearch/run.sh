#!/usr/bin/env bash
# Runs the `day` mix against plaintext OpenSearch with three copies of the index, as Sealdex keeps.
# Arguments go to `sealdex bench run`. README.md has the settings and the environment variables.
set -euo pipefail

node_count=3
heap_size=6g
source "$(dirname "$0")/start-nodes.sh"

call_node PUT 'files?wait_for_active_shards=all' --data '{
    "settings": {
        "number_of_shards": '"${SHARDS:-1}"', "number_of_replicas": 2, "refresh_interval": "1s",
        "max_refresh_listeners": 100000, "search.concurrent_segment_search.mode": "none",
        "queries.cache.enabled": '"${QUERY_CACHE:-true}"'
    },
    "mappings": {"properties": {
        "id": {"type": "keyword", "index": false},
        "keywords": {"type": "keyword", "doc_values": false}
    }}
}'
"$SEALDEX_BIN" bench load --seed "${SEED:-1}" --documents "${DOCUMENTS:-1000000}" \
    --streams-per-gateway 16 --documents-per-request 10000 >/dev/null
call_node POST 'files/_forcemerge?max_num_segments=1'
call_node POST files/_refresh
# The JIT compiler needs this before the measurement.
"$SEALDEX_BIN" bench run --mix day --seed 0 --concurrency 16 --connections 2048 --duration 60 >/dev/null
"$SEALDEX_BIN" bench run --mix day --seed "${SEED:-1}" --connections 2048 "$@"
