#!/usr/bin/env bash
# Tests the web page against a local cluster, in the Chromium on PATH or in $CHROMIUM.
# With SEALDEX_BROWSER=firefox, it uses the Firefox on PATH or in $FIREFOX.
set -euo pipefail
cd "$(dirname "$0")/../../../.."
source clients/python/prepare-tests.sh
tests=crates/sealdex-gateway/web/tests
PYTHONPATH=clients/python/tests:$tests pytest --quiet -p conftest -p browser_fixtures "$tests" "$@"
