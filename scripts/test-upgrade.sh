#!/usr/bin/env bash
# Builds release 0.4 from the repository's history, and upgrades clusters from it to the working tree, or to
# TAILFOLD_BINARY. Passes its arguments to check-upgrade.py. With --print-release, only builds the release and
# prints its path.
set -euo pipefail

cd "$(dirname "$0")/.."
commit=0cb02ad3
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
releases=$target_directory/releases
release=$releases/tailfold-$commit

mkdir -p "$releases"
(
    flock 9
    if [[ ! -x $release ]]; then
        git archive --prefix "$commit/" "$commit" | tar --extract --directory "$releases"
        cd "$releases/$commit"
        CARGO_TARGET_DIR=$releases/build CARGO_INCREMENTAL=0 cargo build --locked --quiet --bin tailfold
        mv "$releases/build/debug/tailfold" "$release"
        rm -r "${releases:?}/$commit" "$releases/build"
    fi
) 9>"$releases/lock"
if [[ ${1:-} == --print-release ]]; then
    echo "$release"
    exit
fi
[[ -n ${TAILFOLD_BINARY:-} ]] || cargo build --locked --quiet --workspace --bin tailfold
scripts/check-upgrade.py "$@" "$release" "${TAILFOLD_BINARY:-$target_directory/debug/tailfold}"
