#!/usr/bin/env bash
# Lints, type-checks and tests the Python client against a local cluster.
set -euo pipefail
cd "$(dirname "$0")/../.."
source clients/python/prepare-tests.sh
cd clients/python
ruff format --check .
ruff check .
mypy
pytest --quiet "$@"
