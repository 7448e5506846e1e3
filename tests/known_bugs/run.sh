#!/usr/bin/env bash
# Runs the tests of open bugs, which are expected to fail, and of fixed ones: see docs/internals/testing.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
source clients/python/prepare-tests.sh
pip install --quiet --disable-pip-version-check psutil pytest-rerunfailures pytest-timeout pytest-xdist
cd tests/known_bugs
pytest --numprocesses $(($(nproc) < 24 ? $(nproc) / 2 + 1 : 12)) "$@"
