#!/usr/bin/env bash
# Runs the `day` mix against OpenSearch and then Sealdex. Arguments go to `sealdex bench run`.
set -euo pipefail

cd "$(dirname "$0")/../.."
cargo build --release --quiet --package sealdex
export SEALDEX_BIN=${CARGO_TARGET_DIR:-$PWD/target}/release/sealdex
echo "== OpenSearch"
experiments/opensearch/run.sh "$@"
echo "== Sealdex"
scripts/benchmark-local.sh "$SEALDEX_BIN" bench run --mix day --seed "${SEED:-1}" --connections 2048 "$@"
