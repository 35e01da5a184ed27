#!/usr/bin/env bash
# Builds releases 0.1 to 0.3 from the repository's history, and upgrades one cluster from 0.2 and one
# from 0.3 to the working tree. Passes its arguments to check-upgrade.py.
set -euo pipefail

cd "$(dirname "$0")/.."
CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR
releases=$CARGO_TARGET_DIR/releases
binaries=()
mkdir -p "$releases"

# The builds share the target directory, so that they share their dependencies.
for commit in eaa3e7c 7bec3d1 7879cd8; do
    binaries+=("$releases/tailfold-$commit")
    if [[ ! -x ${binaries[-1]} ]]; then
        git archive --prefix "$commit/" "$commit" | tar --extract --directory "$releases"
        (cd "$releases/$commit" && cargo build --locked --quiet --workspace --bin tailfold)
        cp "$CARGO_TARGET_DIR/debug/tailfold" "${binaries[-1]}"
        rm -r "${releases:?}/$commit"
    fi
done
cargo build --locked --quiet --workspace --bin tailfold
for release_count in 2 3; do
    scripts/check-upgrade.py "$@" "${binaries[@]:0:release_count}" "$CARGO_TARGET_DIR/debug/tailfold"
done
