#!/usr/bin/env bash
# Tests the web console in Chromium against a real cluster, and writes screenshots to
# target/console-screenshots. Needs Node.js, and `chromium` on PATH or in CHROMIUM.
set -euo pipefail

cd "$(dirname "$0")/.."
CHROMIUM="${CHROMIUM:-$(command -v chromium)}" || { echo "install chromium, or set CHROMIUM" >&2 && exit 1; }
target_directory="$(realpath -m "${CARGO_TARGET_DIR:-target}")"
if [[ -z "${TAILFOLD_BINARY:-}" ]]; then
    cargo build --locked --quiet
    TAILFOLD_BINARY="$target_directory/debug/tailfold"
fi
export CHROMIUM TAILFOLD_BINARY SCREENSHOT_DIRECTORY="$target_directory/console-screenshots"

cd crates/gateway/console-test
npm ci --silent --no-audit --no-fund
../../../scripts/isolate node --test --test-concurrency 1 --test-reporter spec ./*.test.js
