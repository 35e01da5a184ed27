#!/usr/bin/env bash
# Lints and type-checks the Python client, builds its wheel, and tests the installed wheel against
# a local cluster.
#
# Usage: clients/python/check.sh PATH_TO_TAILFOLD_BINARY
set -euo pipefail

TAILFOLD_BINARY=$(realpath "${1:?pass the path of the tailfold binary}")
export TAILFOLD_BINARY PYTHONDONTWRITEBYTECODE=1
cd "$(dirname "$0")"
source_directory=$PWD
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

python3 -m venv "$work_directory/venv"
PATH="$work_directory/venv/bin:$PATH"
pip install --quiet --disable-pip-version-check ruff==0.17.8 mypy==2.5.0 pytest==9.2.0

ruff format --no-cache --config pyproject.toml --check . ../../examples/consumer ../../scripts
ruff check --no-cache --config pyproject.toml . ../../examples/consumer ../../scripts
mypy --cache-dir "$work_directory/mypy" src benchmark.py ../../examples/consumer/consumer.py \
    ../../scripts/run-benchmarks.py

pip wheel --quiet --disable-pip-version-check --wheel-dir "$work_directory/dist" .
cd "$work_directory"
pip install --quiet --disable-pip-version-check --no-index dist/tailfold-*.whl
pytest --quiet -p no:cacheprovider --basetemp "$work_directory/pytest" "$source_directory/tests"
