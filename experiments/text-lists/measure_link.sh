#!/usr/bin/env bash
# Measures how a large count delays a small search on a gateway's link of 100 MB/s.
# Usage, as root: unshare --net measure_link.sh BINARY DOCUMENTS.jsonl
set -euo pipefail
binary=$1
export SEALDEX_CLUSTER_DIR
SEALDEX_CLUSTER_DIR=$(mktemp --directory)
ip link set lo up
"$binary" local --data-dir "$SEALDEX_CLUSTER_DIR" --port 7700 --servers 20 >/dev/null &
trap 'kill $(jobs -p); wait; rm -r "$SEALDEX_CLUSTER_DIR"' EXIT
until "$binary" status >/dev/null 2>&1; do sleep 1; done
"$binary" bench load --documents 40000 --text-file "$2" --wait-for-merges
api_key=$(<"$SEALDEX_CLUSTER_DIR/gateway-1/api.key")

# One queue for everything but HTTP, as on a link that the replies of all servers share.
tc qdisc add dev lo root handle 1: htb default 2
tc class add dev lo parent 1: classid 1:2 htb rate 800mbit burst 256k cburst 256k quantum 65536
tc qdisc add dev lo parent 1:2 bfifo limit 32m
for field in sport dport; do
    tc filter add dev lo parent 1: u32 match ip $field 7700 0xffff flowid 1:0
done

time_search() {
    curl --silent --fail --output /dev/null --write-out '%{time_total}\n' \
        --header "Authorization: Bearer $api_key" --data "{\"query\": \"$1\", \"limit\": 20}" \
        http://127.0.0.1:7700/v1/search
}

print_quantiles() {
    for _ in $(seq "$2"); do sleep "0.0$((RANDOM % 10))" && time_search "$1"; done | sort --numeric-sort |
        awk -v query="$1" '{ ms[NR] = 1000 * $1 }
            END { printf "%s: p50 %d ms, p90 %d ms\n", query, ms[int(NR / 2)], ms[int(NR * 0.9)] }'
}

print_quantiles 'indemn*' 100
print_quantiles 'the w/5 contract' 30
while time_search 'the w/5 contract' >/dev/null; do :; done &
echo "during that count:"
print_quantiles 'indemn*' 100
