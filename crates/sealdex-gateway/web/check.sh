#!/usr/bin/env bash
# Formats, lints and type-checks the web page. It has no build step, so nothing else needs Node.js.
set -euo pipefail
cd "$(dirname "$0")"
npx --yes prettier@3.6.2 --check ./*.js ./*.css ./*.html ./*.json
npx --yes oxlint@1.16.0 --deny-warnings .
npx --yes --package typescript@5.9.2 tsc
