#!/usr/bin/env bash
# Builds this checkout, and checks the guarantees with several campaigns at once. It needs about
# 8 cores, 8 GB in OUTPUT_DIRECTORY and the Python packages of run.sh.
#
# Usage: check_promises.sh OUTPUT_DIRECTORY D5E956BC_BINARY C8ABD800_BINARY [SECONDS_OF_FAULTS [SEED]]
# CARGO_PROFILE=dev builds faster than the default, release.
set -euo pipefail
output=$(realpath -m "$1") previous=$(realpath "$2") rolling=$(realpath "$3")
seconds=${4:-420} seed=${5:-$RANDOM}
profile=${CARGO_PROFILE:-release}
cd "$(dirname "$0")/../.."
binaries=${CARGO_TARGET_DIR:-target}/${profile/dev/debug}
mkdir "$output" "$output/tmp"
export SEALDEX_BIN=$output/sealdex PYTHONDONTWRITEBYTECODE=1
echo "commit $(git describe --always --dirty), seed $seed"

# Runs a command in the background, with its output in NAME.log and its exit status in NAME.status.
start_check() {
    local name=$1
    shift
    (
        status=0
        TMPDIR=$output/tmp "$@" > "$output/$name.log" 2>&1 || status=$?
        echo $status > "$output/$name.status"
    ) &
}

start_soak() {
    start_check "$1" python tests/known_bugs/soak_promises.py "$output/$1" \
        --seconds "$seconds" --seed $((seed++)) "${@:2}"
}

start_campaign() {
    start_check "$1" "$output/sealdex-faults" "${@:2}" --seed $((seed++)) --rate 100 --clients 8
}

cargo build --quiet --profile "$profile" --bin sealdex --bin sealdex-faults
cp "$binaries"/sealdex{,-faults} "$output"
start_soak retries --window 64
start_soak searches --searches
start_soak migration --searches --partitioned --upgrade-from "$previous"
start_campaign campaign run --faults $((seconds / 7)) \
    --server-setting log.snapshot_interval_bytes=1048576 --gateway-setting indexer.min_segment_pairs=0
start_campaign collection heavy --duration $((seconds * 2 / 3)) --purge-deadline 40 --no-compaction \
    --keep-key --matters 0 --documents 2000 --small-files 300 --max-content-bytes 600000
start_check directed python -m pytest -p no:cacheprovider --numprocesses 2 \
    tests/known_bugs/test_{register_history,verify,audit_expiry,resumed_deletes}.py

upgrade=(run --scenarios rolling-upgrade --binary "$rolling" --next-binary "$output/sealdex")
start_campaign rolling-upgrade "${upgrade[@]}"
start_campaign partitioned-rolling-upgrade "${upgrade[@]}" --partitioned --gateways 4
wait

exit_status=0
for path in "$output"/*.status; do
    if [ "$(cat "$path")" = 0 ]; then verdict=passed; else verdict=FAILED exit_status=1; fi
    echo "$verdict: $(basename "$path" .status): $(grep -sv '^$' "${path%.status}.log" | tail -n 1)"
done
exit $exit_status
