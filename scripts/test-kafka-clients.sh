#!/usr/bin/env bash
# Tests stock Kafka clients against a local cluster, and passes its arguments to pytest. Needs
# Python and Node.js, and apt-get if kcat is missing.
set -euo pipefail

cd "$(dirname "$0")/.."
tests=$PWD/clients/kafka/tests
tools=$(realpath -m "${CARGO_TARGET_DIR:-target}/kafka-clients")
[[ -n "${TAILFOLD_BINARY:-}" ]] || cargo build --locked --quiet
export TAILFOLD_BINARY=${TAILFOLD_BINARY:-$(dirname "$tools")/debug/tailfold}
export NODE_PATH=$tools/node_modules PYTHONDONTWRITEBYTECODE=1

if ! command -v kcat >/dev/null; then
    apt-get --quiet=2 update
    DEBIAN_FRONTEND=noninteractive apt-get --quiet=2 --option DPkg::Lock::Timeout=300 install \
        --no-install-recommends kcat >/dev/null
fi
python3 -m venv "$tools"
"$tools/bin/pip" install --quiet --disable-pip-version-check --requirement "$tests/requirements.txt"
npm install --silent --no-audit --no-fund --prefix "$tools" kafkajs@2.2.4
"$tools/bin/pytest" --quiet -p no:cacheprovider "$tests" "$@"
