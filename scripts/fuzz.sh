#!/usr/bin/env bash
# Runs every fuzz target under libFuzzer for $1 seconds (default 60), in parallel. Needs a C++ compiler.
# Corpora, logs and failing inputs stay in target/fuzz.
set -euo pipefail
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}/fuzz FUZZ_SECONDS=${1:-60}
# Comparisons are not traced: libFuzzer would copy the expected authentication tag out of its check.
export RUSTFLAGS="--cfg fuzzing -Cpasses=sancov-module $(echo -Cllvm-args=-sanitizer-coverage-{level=4,inline-8bit-counters,pc-table})"

# With `--target`, build scripts are not instrumented.
list_executables() {
    cargo test --no-run --message-format json-render-diagnostics --target host-tuple "$@" |
        sed -n 's/.*"executable":"\([^"]*\)".*/\1/p'
}
executables=$(list_executables --package=sealdex-{transport,server,gateway} --lib)
executables+=" $(list_executables --package sealdex-fuzz --test decoders)"
process_ids=()
for executable in $executables; do
    for name in $("$executable" --list fuzz_ | sed -n 's/: test$//p'); do
        export FUZZ_CORPUS=$CARGO_TARGET_DIR/${name##*:}
        mkdir -p "$FUZZ_CORPUS"
        "$executable" --exact --nocapture "$name" >"$FUZZ_CORPUS.log" 2>&1 &
        process_ids+=($!)
    done
done
exit_code=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_code=1; done
tail -n 2 "$CARGO_TARGET_DIR"/*.log
exit $exit_code
