# Sourced with node_count and heap_size set. Starts OpenSearch and the adapter until the shell exits.

experiment=$(cd "$(dirname "$0")" && pwd)
prefix=${OPENSEARCH_PREFIX:-$experiment/target/opensearch}
first_port=${FIRST_PORT:-9400}
[[ -d $prefix ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge opensearch
cargo build --release --quiet --manifest-path "$experiment/Cargo.toml" --target-dir "$experiment/target"
directory=$(mktemp -d)
process_ids=()
trap 'kill -KILL "${process_ids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT

launcher=()
if ((EUID == 0)); then
    # OpenSearch must run as an unprivileged user.
    chown -R nobody "$directory" "$prefix/libexec/opensearch"
    launcher=(setpriv --reuid nobody --regid nogroup --clear-groups)
fi
urls=()
for number in $(seq "$node_count"); do
    urls+=("http://127.0.0.1:$((first_port + number))")
    OPENSEARCH_JAVA_HOME=$prefix/lib/jvm OPENSEARCH_JAVA_OPTS="-Xms$heap_size -Xmx$heap_size" \
        "${launcher[@]}" "$prefix/libexec/opensearch/bin/opensearch" -Enode.name=$number -Enetwork.host=127.0.0.1 \
        -Ehttp.port=$((first_port + number)) -Etransport.port=$((first_port + 10 + number)) \
        -Ediscovery.seed_hosts=127.0.0.1:$((first_port + 11)) -Ecluster.initial_cluster_manager_nodes=1 \
        -Epath.data="$directory/$number" -Epath.logs="$directory/logs-$number" \
        -Ecluster.routing.allocation.disk.threshold_enabled=false -Emonitor.process.refresh_interval=1s \
        >"$directory/node-$number.log" 2>&1 &
    process_ids+=($!)
    until curl --silent --fail "${urls[-1]}/_cluster/health?wait_for_nodes=$number" >/dev/null; do
        kill -0 $! || { cat "$directory/node-$number.log" >&2; exit 1; }
        sleep 0.5
    done
done

call_node() {
    curl --silent --show-error --fail --header content-type:application/json --request "$1" "${urls[0]}/$2" "${@:3}" >/dev/null
}

"$experiment/target/release/opensearch-adapter" "127.0.0.1:$first_port" "${urls[@]}" &
process_ids+=($!)

export SEALDEX_URL=http://127.0.0.1:$first_port SEALDEX_API_KEY=unused
until curl --silent --fail "$SEALDEX_URL/v1/status" >/dev/null; do
    kill -0 $!
    sleep 0.1
done
