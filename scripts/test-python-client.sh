#!/usr/bin/env bash
# Builds the Python client's wheel, installs it outside the checkout and tests it against a local
# cluster. TAILFOLD_BINARY overrides the debug build.
set -euo pipefail

cd "$(dirname "$0")/.."
if [[ -z "${TAILFOLD_BINARY:-}" ]]; then
    cargo build --locked --quiet
fi
TAILFOLD_BINARY=$(realpath "${TAILFOLD_BINARY:-${CARGO_TARGET_DIR:-target}/debug/tailfold}")
export TAILFOLD_BINARY PYTHONDONTWRITEBYTECODE=1 PIP_DISABLE_PIP_VERSION_CHECK=1
source_directory=$PWD/clients/python
isolate=$PWD/scripts/isolate
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cd "$work_directory"
python3 -m venv venv
venv/bin/pip wheel --quiet --wheel-dir dist "$source_directory"
venv/bin/pip install --quiet pytest==9.2.0 dist/tailfold-*.whl
"$isolate" venv/bin/pytest --quiet --durations 0 -p no:cacheprovider "$source_directory/tests"
