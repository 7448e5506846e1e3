#!/usr/bin/env bash
# Tests the web page against a local cluster, in the Chromium on PATH or in $CHROMIUM.
# With SEALDEX_BROWSER=firefox, it uses the Firefox on PATH or in $FIREFOX.
set -euo pipefail
cd "$(dirname "$0")/../../../.."
source clients/python/prepare-tests.sh
PYTHONPATH=clients/python/tests pytest --quiet -p conftest crates/sealdex-gateway/web/tests "$@"
