#!/usr/bin/env bash
# Runs the tests of docs/known-issues.md, and passes its arguments to tests/known-issues/run.py.
# Needs root for namespaces and loop mounts, Python 3.11, Node.js and micromamba, and apt-get if a
# tool is missing.
set -euo pipefail

cd "$(dirname "$0")/.."
((EUID == 0)) || { echo "$0 needs root" >&2 && exit 1; }
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
tools=$target_directory/known-issues

packages=()
for requirement in clang:clang wasm-ld:lld nginx:nginx-light ip:iproute2 nft:nftables mkfs.ext4:e2fsprogs; do
    command -v "${requirement%:*}" >/dev/null || packages+=("${requirement#*:}")
done
if ((${#packages[@]} > 0)); then
    apt_options=(--quiet=2 --option Acquire::Retries=3 --option DPkg::Lock::Timeout=300)
    apt-get "${apt_options[@]}" update
    DEBIAN_FRONTEND=noninteractive apt-get "${apt_options[@]}" install --no-install-recommends \
        "${packages[@]}" >/dev/null
fi
python3 -m venv "$tools"
"$tools/bin/pip" install --quiet --disable-pip-version-check \
    --constraint clients/kafka/tests/requirements.txt confluent-kafka

[[ -n "${TAILFOLD_BINARY:-}" ]] || cargo build --locked --quiet
export TAILFOLD_BINARY=${TAILFOLD_BINARY:-$target_directory/debug/tailfold}
WASM_RUST_PREFIX=$(scripts/build-guests.sh --print-toolchain)
export WASM_RUST_PREFIX PYTHONPATH=$PWD/clients/python/src PYTHONDONTWRITEBYTECODE=1

scripts/isolate "$tools/bin/python" tests/known-issues/run.py "$@"
